# Feeds from another clock

**Problem.** Another show's feed, 40 ppm off, was acknowledged, crackled after 21 minutes at 60 ms, and was silent from 24. One that was 0.4 s off never played.
[Foreign routes](foreign-streams.md) slip or fall silent, and each rack counts for itself.

## Where it is resampled

| Option | |
|---|---|
| At every rack | Each would steer by its own packets' arrivals, so two arrays would part by their estimates' errors: 0.04 to 0.6 ms below, where a sample is 0.02. Not built. |
| A route to hidden outputs, read as a card's inputs | It reuses the merge, but that has fixed a stamp to each sample and slips already. Not built. |
| **A stream whose source is the feed** | It is one more key of a `[[stream]]`, so applies, backups, spares and `deploy` carry it with no code of their own. |

The show keeps the SDP as text, without its version, grandmaster or offset. So a retry of `stream add --sap` is the same request after the far show's takeover.

**Each packet is a function of its stamp.** The cards' resampler keeps a history, but a sender skips, fills in for longer latencies, and has a second lane.
So samples lie in a ring by timestamp, the read position is planned 200 ms ahead in segments that never change, and each packet restarts the resampler.
Both lanes then make the same bytes, and a stall of the first of up to 185 ms cost nothing.

**A late packet is waited for**, until a later one has come. The show's latency is then spare buffer, so the default need not grow with it.

## Following the clock

The cards' `DriftLoop` was not tried. At its calmest it turns 20 µs of noise into 20 ppm/s of acceleration (16 × 0.25² × 20 µs), and 100 dB at 1 kHz over 100 ms allows 4.
So the estimate and the steering are apart. `ArrivalFit` lays a line under each 100 ms's quickest packet, and moves only as far as the points prove. `FeedServo` follows with a bounded acceleration.

All on virtual time (`tests/nodes/feed_bench.hpp`), for 60 to 90 s at ±40 ppm. *Busy* is an exponential jitter of 150 µs, with stalls of up to 8 ms. *Moody* adds a floor that jumps by up to 0.4 ms three times a second.
Each cell is the worst of its seeds: the least SINAD in dB, and the range of the delay in ms.

| Step | Busy | Moody | 10 ms of jitter | Slews by 500 ppm for 10 s | Paths 1 ms shorter |
|---|---|---|---|---|---|
| One line, which a step cuts short | 103, 0.28 | 98, 0.75 (6 seeds) | 108, 3.4 | 47, 6.3 | 91 |
| Also lines through the last 1, 3 and 10 s; a narrower dead band; a cap on the slew's acceleration | 103, 0.29 | 81, 0.80 (12) | 105, 1.7 | 60, 1.8 | 105 |
| **Also hurry only once the lag is 0.4 ms out** | 103, 0.29 | 95 once, else 101; 0.63 | 105, 1.7 | 58, 2.3 | 105 |

- Wrong guess: that a change of rate would show as a point off the line. When the lag bends downwards, the line follows each new point, and none is ever far from it.
- The last step trades 0.5 ms in a slew for calm on a busy host. Slews are rare, and neither clicks.
- The delay must survive a cut of the quicker leg. The least lag of both would move by the skew, so each leg's extra lag is learnt: 0.08 ms, with 2 ms of skew.

## What the swarm found

`--feeds` puts a guest with sines at a wall socket. Receivers' content is checked as a sine, across packets, and a packet is owed unless faults took the feed from every leg in the last 1.5 s.

- 771000115: a link replayed a sender's old packets after it had restarted. They took the stream back, and began a run of their own. Packets that go back over the last 6 s are now dropped first.
- 771000005 was the checker, which had cached a device's time without show time.

`--mixed` draws it for a fifth of nights, but not for seeds from 500,000,000 to 770,999,999, which tests and documents name.

## Direct patches

An SDP's grandmaster may be old, so it refuses nothing. Another plant's number does, in a show whose time can only be its own.
Another maker's sender that claims PTP is known only by its timestamps, after the patch. To refuse that, the controller would have to join and time every foreign stream first, and 40 ppm would still take it minutes.
So the pending reply and `feed-clock` give the command. A stream that claims no clock is still played directly, as that was released.

## The test on installed nodes

The fake clock ends short sleeps on its own milliseconds, so a sender that is 40 ppm off seems exact, and steps by 1 ms every 25 s. Exact sleeps for the senders made it 40 times slower than real time.
So one show has no error, and only its feed is asked for the right rate. The other direction is the harder case of a sender on a timer.

| Run | Result |
|---|---|
| Installed, 9 s on the fake clock, each leg cut | No click. The delay's range is 0.37 ms, two arrays are 0.0014 samples apart, and SINAD is 111 dB or more. |
| Simulated, an hour, each leg cut for 10 minutes | 7,197,810 packets, no avoidable gap and no click. Two arrays are 18 ns apart. |
| Installed, an hour on the real clock, with a buffer of 500 ms, while 32 cores bore a load of 100 to 350 | **Failed** after 50 minutes, on clicks. The two directions had 64 and 26 dB, ranges of 2.2 and 11.2 ms, and arrays 0.06 and 0.11 samples apart. Both rates were right within 0.25 ppm. |

In that hour the host stalled once for everything, and the shows' own streams broke too. Three more times only a feed broke, for up to 4 s.
A bench test shows the likely cause: a sender that stalled and caught up slowly was taken for a new run, and its late packets misled the fit. Now such windows are ignored while they gain 5 ms a second.
**The second installed hour** had the bound sender and the slips mended, on 32 cores under a mean load of 125. It had no click in the hour. The delay kept within 0.33 and 0.38 ms, the arrays within 0.12 and 0.29 samples, and the sine 102.7 dB above its noise.
The test itself did not pass, because it could not end: the eight-channel recordings went on in a second file after 3,472 s, and it read only the first. So those two were judged for 3,472 s, and the other two arrays for 4,999.
We then stopped one array for 12 s, to make the test print its figures, and that stop is the only click that it lists. The test now follows a recording into its next file, and has not been run for an hour since.

Also not done: 2,000 nights (there were 290, with the two finds above), and a measurement of a show with no feed, beyond `test_turn_work.py`.
