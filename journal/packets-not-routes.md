# Hand over packets, not routes

**Problem.** A desk of 512 by 512 through JACK took 1.6 cores, and lost 13 to 58% of its packets. Each packet of 64 channels went to 64 routes.
Each of those read the clock, claimed the packet, built a record that nothing read, and wrote its ring one sample at a time. The standby walked them all too.

## What stands for the routes

| Option | For | Against |
|---|---|---|
| Keep a block for each route, and only share the clock's reading | small | 4 million claims and blocks a second remain. In a trial it took 25 to 30% off the lane |
| Merge a stream's routes into one route when a patch is compiled | one of everything | A later patch that moves one of them must split it, with no stop and no start in the evidence of the others |
| A ring of frames for each stream, and the card's thread applies the patch | the lane only copies | The card's thread needs each route's first and last sample, its backup's precedence and its table, which the lanes decide. A third thread then shares the patch, and devices with no card gain nothing |
| **A group for the packets that all routes play whole, and each route for the rest** | chosen. Gaps, cues and backups are judged by the same code as before | two levels of claims |

A `RouteGroup` is made by control with each patch that changes a stream. The one before stays in use until that patch's stamp,
so a cue that is posted early costs nothing, and only the packet that it cuts goes to each route.
A converter plays a group on all its members or refuses it, and then claims and records nothing. So a late packet, a muted device and an output that the card lacks need no new rules.

**Claims.** The stream has one claim for each packet: *played on every member*, or *left to the routes*. A route must leave the packet so before it claims it for itself.
Then a gap and a group can never both win. The seeded scheduler and ThreadSanitizer run this with mono routes that outlast their patches.

**What is not grouped:** a route with a backup, a route that was alone with its stream when it was patched, and a device whose outputs go to a program or a recorder.
A stream with a route that plays in parts is not grouped while that route lasts.

**Wrong guess:** that this would decide whether the festival's consoles fit. They have one whole route for each of about 90 streams, so their cost is all for each packet.

## The card's rings

Each channel kept its ring, and the lanes still apply the patch. The rings are now written and read in runs, fetched ahead, and set apart so that
one sample of 512 rings does not fall in one place of the cache. What the lanes read for each packet is no longer in a cache line that the card's thread writes.
A ring of frames across all outputs was considered and not built: outputs with different delays would each touch a line for every sample.

## Vectors

Highway compiles each loop once for each kind of processor, and chooses at run time. The tests run every kind that the machine has against plain loops and libsodium.

- **The filter.** Each lane of a vector is an output. At unequal rates, neighbouring outputs' taps are not one sample apart, so each gets its taps shifted among a few more rows, with zeros.
  One loop then serves every pair of rates.
- **Tags.** Each lane is a packet, and packets may differ in length: a lane that has finished reads on in the longest, and its state is kept aside.
  The words are loaded in pairs and interleaved, since gathers are slow on many processors.
- A receiver cannot know which packets need their bodies hashed, since a later copy does not. So the first that does is hashed with the next seven that its leg has shown it.

## Measured

All on a machine whose load was 100 to 450 on 32 cores, in single runs. The changes of the first row landed together, and were not timed apart.

| Change | Trial | Before | After |
|---|---|---|---|
| Groups, rings in runs, vectors, and no unread record | `desk:512`, % of a core, in separate runs | 261, 254 | 139, 132 |
| JACK's ports are not looked up by name at each check | the profile of that desk | 11% of a core | not timed |
| A standby skips the frames that the first lane has finished | the profile of a player of 64 channels | | the standby is 3% of both ends' cost |
| The vector filter, at first | `stereo`, both ends | 23.2 | **25.3** |
| Its coefficients for all of a pass's outputs at once, with the standby's skip | likewise | 20.0 | 18.9 |

The first vector filter was slower for stereo, since each output's taps were worked out singly and then turned round.

After the first row, a desk's 139% was: the first lane 70, of which the card's rings 21 and tags 3; the card's thread 48, of which the filter 16 and the rings 18; the standby 11; and JACK's checks 11.
So the rings are the largest part that is ours, at about nine cycles a sample at each end. A ring of frames for the inputs would be the next step: it needs no patch, and a lane would only copy.

The sim's report for the club, with mono routes and delays added, was the same before and after on two seeds of the bad night.

**Runs that went badly.** When the host withheld a quarter of the machine, every build lost most of its sound, and scattered routes took 213% where whole ones took 63.
A packet that is late is refused for the group, and each route then judges and reports it. In one run with no such excuse, one desk took 20% of a core and both played almost nothing. Its log was not kept, and we did not find the cause.

**Not built** then. [A later entry](wakes-and-bursts.md) goes on from here.
- Sending a card's period as one GSO burst. It would flatter the benchmark, whose veths never cut a burst, and an earlier trial in which the kernel did cut them gained nothing.
- One reading of the clock for a burst of pictures. It is 4% of the wall's lane, and a packet would then be called in time when it was not.
- Sharing streams among lanes, which 1,024 channels and 2160p50 need.
