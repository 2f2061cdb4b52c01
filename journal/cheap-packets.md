# Less work for each packet, in a device's lane

## The problem

At 30 ms on the quiet machine, Stenholt's lanes took 8.1 cores: receivers 3.5, senders 2.3 and desks 2.3. The goal was 4.5. **It is missed.**
A desk's lane is now about a fifth cheaper and an amplifier's a twentieth. A stage box's is as dear as it was.

## How it was measured

The host is a virtual Zen 5 with no counters, at a load of 40 to 350 on 32 cores. Keys, both legs, two lanes and the probe's evidence were always on.

| Way | Gives | Good to |
|---|---|---|
| callgrind on installed devices, under the tests' fake clock, at 20 ms | instructions, with AVX2. They include the turn's share, and about 170 a frame for that clock | 2% |
| *halves*: identical devices of one plant run two builds, and then swap | a lane's processor time | 5%; 15% for stage boxes, since the first on a core pays for the timer |
| *turns*: each lane draws one of several variants for each eight turns | the time from waking to sleeping | 2% |
| the processor's counter, read between a turn's stages | shares | each reading adds about 30 ns |

*Turns* is the way to use next time. It needs one build and one run of 9 s.

## The limit

| Each second | Least for each | Cores |
|---|---|---|
| 215,000 wake-ups at 30 ms: 158 senders at 1,000, and 442 receivers at 125 | 6 µs of kernel, as measured below | 1.3 |
| 3.58 million frames, of about 550 bytes, from another core | 0.15 µs to copy, sum and digest | 0.5 |
| 2.3 million tags | 0.1 µs, eight at a time | 0.2 |
| 1 million frames into rings | 0.15 µs | 0.15 |
| | | **2.2** |

That limit has warm caches. The nodes of the floor, which only copy frames and wake each millisecond, take 4.9 cores.

## Where a turn goes

In µs, after the first change below. An amplifier had rested for 5 ms.

| | Kernel | The forecast: fetched; made | The rest of what is fixed | Copy and checksum | Second copies | First copies: tag; play and record; the rest | Sending | All |
|---|---|---|---|---|---|---|---|---|
| an amplifier, 21 frames | 10.0 | 10.9; 2.2 | 6.1 | 5.0 | 2.2 | 4.3; 4.9; 6.3 | | 52 |
| a stage box, 3 packets | 5.7 | 2.1; 0.8 | 1.4 | | | | 4.1, of which tags 1.3 | 14 |

An amplifier asked for 620 lines on 63 pages, and ran 46 KB of code on 60 more. One line of each page took 6.2 µs, and all the other lines 2.7, so the cost is in finding the pages.
By *turns* at two latencies, an amplifier's turn is 15 µs, the kernel's 10, and 0.93 µs a frame. Without the forecast it took 81 µs in place of 62.

## Each change

| Change | By itself |
|---|---|
| **A second copy takes a short way** | It spares `open()`, a SipHash of the headers, the search for its packet's number and the patch fence. The first copy is spared that SipHash too: from 498 instructions a frame in libsodium to 220, and from 123 to 59 in `open()` |
| **The next batch of frames is asked for, a frame at a time, while this one is played** | A desk's frame: 1,150 ns without and 990 with, and 1,150 and 1,020 at 10 ms, by *turns*. Nothing for an amplifier. It adds 94 instructions a frame |
| One digest covers the headers and the content, with Highway's multiplication | About as many instructions as the content's alone took. Unrolling it: from 282 to 243 at a desk |
| A run of packets that came on both legs is settled in a loop of its own | from 131 instructions a frame to 52 |
| The test signal is compared in place | from 149 instructions a frame to 107, besides a `memcmp`, and up to 23 lines of stack |
| A sender writes headers and payload straight to the ring, and sums the headers as it makes them | one copy fewer of each frame, and 24 lines of stack. About 150 instructions of a frame's 800; **no time shown** |
| Long packets are hashed together; batches of 8 frames in place of 16; a shorter forecast of the player and the source filter | about 100 lines fewer for an amplifier; **no time shown**. The first is for AVX2, and was not timed |
| A block that is already late is not compared with the test signal | the comparison, which was 3 to 10% of a frame's time |

| All together | Before | After |
|---|---|---|
| instructions a frame: a desk; an amplifier; a screen | 5,460; 5,140; 8,060 | 4,530; 4,280; 7,140 |
| % of a core, by *halves*: a desk with 36 streams | 9.2 and 8.2 | 7.6 and 6.5 |
| an amplifier with two | 1.15 and 1.14 | 1.10 and 1.04 |
| a stage box that sends three | 2.18 and 2.34 | 2.19 and 2.84 |

The desks' figures *after* leave out an idle grandmaster that was counted among them.

### The short way

`FirstCopies` keeps, for 16 ms, a keyed digest of each packet that has passed every check, with its number and its shift. A later copy with that digest does only what concerns its own leg:
the source filter, the comparison of copies, the merge's counters and its leg's last arrival. It calls the same functions for those as a first copy does, so there is no second set of checks.
All the rest would be left undone too if its leg were down, and every promise must hold then.

The digest is NH, which a forger matches once in 2^32. That is too weak for a tag, so **a copy that could be played always takes the long way**: the merge must have its packet in time already, or the copy must be late itself.
Before, a second copy's tag was excused on its headers alone. One with true headers and forged content then counted as its leg's arrival, and raised the alarm. Now it is refused as well.

### What control adds to a turn

The short way made an ordinary turn of a desk with 1,024 outputs cheaper, but it was closed to the packets that play out under an old latency. A change of latency then added more than the 200,000 instructions that `test_turn_work.py` allows, and the meters nearly did.

| Instructions added to the worst turn, of 980,000 | Before | After | Change |
|---|---|---|---|
| A change of latency: second copies took the long way | 92,000 | 2,000 | The short way judges a copy by the latency of the routes that play it, as the long way does |
| and each copy asked every route for its latency | 63,000 | 13,000 | The search ends at the first route that has the longest |
| **all of it** | **209,000** | **68,000** | |
| **The meters** | **198,000** | **156,000** | One shuffle swaps the bytes, 48 frames take no loop, and widths of 2 and 8 are constants. Not measured apart |

**Wrong guess:** that raising a peak by compare-and-swap was the meters' cost. That runs only for a new peak, and the test is silent. Each sample still takes a load of its own.

## What did not work

| Tried | Result |
|---|---|
| Link-time optimisation of nine layers | An amplifier's frame: 4,480 instructions against 4,350. GCC inlined less of what is hot, and the code lay on 71 pages |
| The 174 functions of a turn side by side, on 21 pages, by a linker script | Amplifiers 0.813 and 0.843% against 0.811 and 0.898; desks and boxes the same. Within the noise, and the list would rot |
| `-fno-plt` | It was in the build of the table above, and is not kept: about five instructions a frame |
| The heap on a huge page, with one arena | Amplifiers 1.33% against 1.34 |
| The forecast also asks for each page of code | 2.5 µs more to fetch, and about as much less afterwards |
| It asks for one line of each page first | 10% **more** for an amplifier, by *turns* |
| It also asks for the clock's page and the thread's block; for 1 or 8 KiB of each ring in place of 4 | within 3%, either way |
| It asks only into the second or third cache, or for every other line | 5 to 30% more |
| It leaves out the stack, or takes no line for writing | within 3% |
| Half as many frames again asked for ahead; batches of 4 frames | the same; up to 4% more |

**Wrong guess:** that a sixth fewer instructions would take a sixth off an amplifier. Over half of its turn is there before any frame is.

## A recall

Every lane's page faults and time were read twice a second through the changeover's first recall, at full size. The 22 desks had 183 faults between them, and the 400 amplifiers 607. Their time did not move: 2.05 and 3.28 cores, against about 1.9 and 3.2.
There were more earlier in that run, probably as a stall made rings grow. So what fills a core at a recall is control's work, and not the lanes'.

## What stands in the way

- **Wake-ups.** The kernel and the fixed part of a turn are 10 of a stage box's 14 µs, and 25 of an amplifier's. Each further turn a second for all receivers costs 0.006 to 0.011 cores.
- **No stage of a frame has a quarter of it.** With AVX2 the tag has a fifth of a desk's instructions, and its algorithm is part of the protocol.

| Not built | Might save | Why not |
|---|---|---|
| Senders on the [grid](fewer-wakes.md) of 2 ms in a plant without trunks | 1 core at 30 ms | It adds up to 1 ms to every packet's delay |
| A late packet is dropped before its tag is checked | a third of its cost | A packet that nobody has vouched for would then decide a gap's cause, and a leg's counters. A route with a delay can still play a packet that is read late |
| A flow's Ethernet and IP headers are compared with its last ones, in place of being checked | 180 instructions a frame | No time was left |
