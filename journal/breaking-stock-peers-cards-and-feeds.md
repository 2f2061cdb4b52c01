# An independent test of stock peers, cards, feed clocks and cameras

Model-labelled, by a tester who wrote none of these changes. The timing and feed figures are from the unit tests' benches, on modelled stamps.

## Mended

**A stock master's large step gave a false lock until the next Delay_Req.** At one Delay_Req a second, which is ptp4l's default, a step of 1 ms left the clock
locked "within 0.5 µs" for up to seven pulses. At eight a second, as every master used to get, it was none. The Syncs between did contradict the model, but holdover
ignores a surprise of over 100 µs, since a queue can cause one. Now a Sync that is 40 µs beyond the model's bound is followed by a Delay_Req at once, which tells a step from a queue.
At most one request in 32 is such an early one. In 2,556 steps of 1 µs to 5 ms, at six rates, no bound was false after the first pulse.

A wrong guess: asking early on *any* contradiction. It also removed that first pulse for small steps. But at one request in 4 or 8 s, 84 of 540 small steps then gave a false lock,
and a bound that was false for seconds. The cause was not traced. It seems that the noise meter takes an exchange so soon after the last for bad stamps. So only what will restart the model asks early.

**A saved SDP of our own was refused with the wrong cause.** One from `a2dd138d` names no plant. It still plays if it names its source. Otherwise it is refused, as the changelog says,
but the reason was "not as described; send to another". It now says to fetch the SDP again.

## Left, and written in the manual

- A stock master's step of under about 45 µs shows at the second Sync, so the lock is false for 125 ms. Relocking then takes up to 12 s at one request a second, and it took 1 s at eight.
- Rare requests hold a lock through less heat. At one a second, 20 ppb/s cost nothing and 50 cost a third of the time. At one in 16 s, 1 ppb/s cost 43%. No bound was false.
- A sender that stamps by PTP, but sends on a free 1 ms timer, has ages that rise and fall back. With 20 ppm, `feed-clock` called it drifting for 39 to 66% of two minutes, at latencies of 3.5 and 6 ms, with no loss.
- Found by reading: under a master of `a2dd138d`, an upgraded node takes unsigned Syncs by their sequenceId alone.

## The change to `RandomCardFaults`

It is as strict as its rule asks: no false lock, and every node locked within 10 s of the last event. Bounds are still judged at every step, and heat is on through all the faults.
With heat left on to the end, 300 seeds all had every node locked within 3.1 s, and no two locked clocks were ever 1 µs apart. In 7 of them heat then cost a lock, at up to 3 of the 20 last looks,
which is what the first form failed on. As committed, it passed 600 fresh seeds.

## What held

- Feeds: a drift of 50 ppm raised its alarm before the first gap, at latencies of 2 to 6 ms. With 1 ms packets at 1.5 ms, the gap can come first, at 0.6 s against 1 s. A steady feed raised it only where the manual says, beyond ⅝ of the latency.
- Cameras: 30 simulated runs on each build, at 24 to 120 frames a second, with one jump or two, at either end, and with burst pacing. The checker passed all. Losses were mostly equal or smaller; the worst was 11 frames more, in 1 of 12 runs with bursts.
- `network-test`'s `paths` passed with 5% loss, and named a blocked unicast port and a group that was blocked one way.
- The seven existing tests of deployed etcd members passed on etcd 3.5.16. No new shape was tried there.
