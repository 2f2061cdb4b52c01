# Reading a backlog

**The problem.** Six finds had one cause. A lane that woke from a stall read 512 frames of red, ran the engine, and read 512 of blue. The engine judged by the present time, while earlier
packets waited in its own rings. It settled them as lost, failed over from a healthy desk, and played past a change that control had yet to hand over.

**The rule.** A stall that is shorter than the latency changes no sample and no gap. A longer one is blamed on the rack.

## What was built

| Part | Does |
|---|---|
| `MediaClock::heard_until()` | The time up to which both legs are read. Sweeps, retirements, patches and failovers go by it. It is the present unless the lane says that it is behind |
| `media_lane_backlog.cpp` | A lane that is 5 ms late, or has left a packet for 12 ms, reads both legs in slices of 2 ms of arrival time. It takes every pending patch first |
| `ChangeHold` | Control says when its next cue or change of latency is. A lane that comes within 6 ms of that first stops reading, until the patch comes or the packets can wait no longer |
| `Switcher::catch_up()` | A cue that passed in a stall is patched on its own sample, before the table fires it |
| `Merge::note_overflow()` | After a stall of more than the latency, what never came is an `overrun`, and counts against no leg that was sound before |

## Options

These were weighed by reading, and only the chosen one was built.

| Option | Why not |
|---|---|
| Give the whole player the past as its present | It is the least code. But the lock, the mute, a card's outages and the test for stray packets all need the true present, and one leg that is read ahead would be all strays |
| Only judge by `heard_until`, and read in batches as before | A lighter leg runs seconds ahead, and the other's copies are then too old for the merge's ring. That blames a sound network |
| Always read in order | A flooded leg would hold the other back for ever. So order is given up while the lane gains less than a quarter on the clock, and `heard_until` still guards the verdicts |
| Hand a change over as soon as it is known | A patch cannot be taken back, and every later one waits behind it: 600 ms for a latency, and hours for a cue |
| Ask each ring whether it overflowed | Three kinds of source would each need a way to tell, and a flood would then excuse a dead desk for ever. The length of the stall is enough, since rings are sized by the latency |

## Wrong guesses

- A standby read the hold once in each turn. When it stalled in the middle of one, it played 4 ms past the change. The sweep found that in 3 nights of about 1,200.
- A device with `mute_when_unlocked` was to hand every packet over, and leave muting to the outputs. But what it places while its time is wrong would sound for a latency once the lock is back,
  and the checker counted 3.5 s of echo. It now withholds packets once a mute has lasted for a latency.
- The standby's record of old claims left out its route's group. A delay changed in a stall of 5 s then reported 205 packets that had played.

## What it costs

Callgrind counted the lane's turns of an installed amplifier on memory ports with keys, at 800 ms, for 40 s. A packet is both its copies.

| Instructions for a packet | Before | After |
|---|---|---|
| 1 stream | 7,360 | 7,433 |
| 8 streams | 7,503 | 7,430 |

Each is one run on a crowded host, where the number of turns varies by more than this difference. With 8 streams, a third of the turns were late enough to read a backlog.
A turn that is on time has one more virtual call, and each batch two more comparisons. Each route of a device with two lanes or a backup has 272 more bytes for each channel.

A stall of control across a change now makes the lanes wait, by up to the least recent margin less 2 to 10 ms. A device with a feed waits only for 10 ms after its own stall, since a feed's packets cannot.

## What is left

- A change that reaches the rack during the stall is made on waking.
- A standby does not fail over. While the first lane is stalled or behind, it plays a first source that has come back.
- A socket cannot be read up to a time, so without a packet ring the legs are in order only to 64 packets.
- A real loss within a stall of more than the latency is called an `overrun`.
