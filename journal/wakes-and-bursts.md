# A card's cost is wake-ups and trips through the kernel

**Problem.** Four targets were missed: stereo at 2.2 times JackTrip's processor time, 64 channels at 0.92, a desk of 512 at 1.4 cores, and 1080p50 at 61 and 77% of a core.
No real card was used for anything here. The results are in [the benchmarks](earlier-benchmarks.md#one-device-against-its-peers) of that time, and [later runs](one-device-alone.md) correct them.

## Where the time goes

On these virtual machines an interrupt to another core costs its sender about 9 µs, and a timer about 6, since each leaves the guest.
The shares are % of a core, by `--threads` and `--perf`, after the changes below. The parts in brackets are from profiles on a busy machine.

| Job | Limit, and how it is counted | Took | Computing | Sending and waking |
|---|---|---|---|---|
| 64 channels, both ends | about 11: two JACK clients that wake 750 times a second, which is what the card's threads take for stereo | 22 to 31 | (about 9) | (the rest: 4,000 wake-ups a second) |
| desk of 512 | about 35: 49 million samples at 3 multiplications of 16 and 4 moves each is 5, tags 3, JACK's buffers 5, and 12,000 messages at 18 µs 22 | 110 to 122: first lane 67 to 70, card 33 to 39, standby 8 to 10 | (rings 17, filter 8, JACK's buffers 9, packets and sweeps 15) | (interrupts to the cables' cores 14, other kernel work 15) |
| 1080p50 camera | 71 to 93: `bare_pair picture`, which only sleeps and sends | 102 to 106 | (about 12, with the test picture) | (interrupts 29, timers 14, the stack 20) |
| 1080p50 wall | about 12: tags 3, two copies 3, and 4,000 wake-ups | 58 to 75 | (about 20) | (wake-ups, and freeing the veth's bursts in both lanes) |

A period has no phases to wait between, and no disk. Its tail is the host's: the desk's servers had 66 to 266 xruns in a minute, and its gaps followed them.

## Each change by itself

On a busy machine, side by side but for the desk. Each is one run, except the three of `card_cost`, which are medians of five.

| Change | Trial | Before | After |
|---|---|---|---|
| A card's period goes as one message (UDP segmentation) | the sending lane, stereo; 64 channels | 23.4; 15.4 | 13.5; 8.6 |
| A burst that came whole begins no rest | the playing lane, stereo, and its wake-ups a second | 13.9, 2,164 | 7.2, 1,021 |
| With two periods to spare, one look before each period | the same for 64 channels | 7.1, 1,997 | 4.7, 751 |
| Rings in banks of 16, with a packet's place worked out once | `card_cost 512`: playing; capturing | 7.4; 6.0 | 4.7; 5.5 |
| The card's thread fetches JACK's buffers and the rings four channels ahead, with those banks | `card_cost 512`: the card | 20.0 | 17.4 |
| The filter loads each unaligned vector once, for three outputs' vectors | likewise | 17.4 | 16.5 |
| A packet that is late for all its routes is judged once, and claims go 16 at a time | a desk that lost a fifth of its sound: the standby; the first lane's work for routes | 23 to 27; 11 | 21, or 14 at a latency of 10 ms; there under 2 |
| The pacer counts a burst's packets, and not its frames | the wall's first lane, and its wake-ups a second | 68, 9,230 | 42 to 52, about 2,200 (in the quiet runs) |
| The lane is woken after a card's first 64 inputs, and not after its outputs | about 0.4 ms off a desk's path, by the profile | | not timed |

**Segmentation had been set aside as flattering**, since a veth never cuts a burst up. So `--cut` has the kernel cut it, which is the worst that a real card can do.
Stereo then costs 1.5 times JackTrip's and not 1.2, 64 channels 0.71 to 0.78 and not 0.60 to 0.68, and the desk the same.

**A desk had a cliff.** A packet that the card refused went to each of 64 routes in both lanes, and the standby divided 128-bit numbers for each.
So a lane that had fallen behind stayed there, and one run lost half of its sound on 2.1 cores.

## What failed

- Banks alone gained nothing, and capturing got slower. A packet visits each ring for only six samples, so working out the address was most of the visit.
- Huge pages for the old rings gave 29% for 37 in one run, and 79 in the other.
- Capturing is bound by fetching lines that another core has written, about 37 ns each. No distance of prefetching helped.
- Longer rests for a card with much latency would save 4% at 64 channels, and cost a period of its margin against stalls. Not built.
- **The quiet runs kept every core spinning**, and ran three benchmarks at once, to fit the time that we had. The host probably pairs virtual cores on real ones, so
  the processor figures are likely to be high, and stalls came with xruns of the host's own. With no spinning, on a machine whose load was over 300, the desk took 87 to 109%, in three runs of 8 s.

## What stands in the way

- **The camera.** ST 2110-21 lets a wide sender of 1080p50 be 16 packets ahead, so it wakes 18,000 times a second and sends 36,000 messages.
  A program that does only that takes 71 to 93% here, and 53 to 64% if its packets are dropped at the cable's end. No such sender reaches 45% on this host.
  It needs a card that paces, or a machine whose timers are cheap.
- **The wall** spends a quarter in the standby, which must free each burst that the veth passed whole. One reading of the clock for a burst would save about 2%.
- **The desk** sends and then plays on one lane, which is most of the millisecond that 6 ms leaves it. Sharing streams among lanes is not built.
  In one run each, 1,024 channels took 2.6 cores and lost half their sound, and 2160p50 lost most of its packets.
- **Stalls.** At 128 frames from port to port, a packet has a third of a millisecond to spare in the cards' worst phase, and a later one is a gap. JackTrip plays it late, and its delay moves by 1 to 2 ms.

## Three finds of a test

| Find | Cause | Now |
|---|---|---|
| With periods of 1,024, up to 7 samples out after an xrun, and unmarked | Its place was the earliest of four periods. A model gave 6.6 samples, and 7.9 at 2,048 | The last window has 28 periods, and the calm loop's 20. Under 2 samples |
| A stalled first lane lost records | What it held back was written in one piece, while nothing emptied the queues | They are emptied meanwhile. Only a unit test shows that cause. In 14 live runs of 12 to 25 stalls, the only three that lost records ran at one time on a busy machine, with the mended build. We take it that the log's thread was starved |
| Two desks played almost nothing, one on 20% of a core | Not reproduced. JACK took 11 s to make the ports in one run, and the benchmark began after 17 s without asking | It waits for them |
