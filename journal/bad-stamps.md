# Bad stamps, and recordings

## The problem

A link kept the least round trip that it had ever seen, and took anything longer for a delay. One stamp that was early
made every later exchange look delayed, for good. Noise that the show had not declared did the same more slowly.
The new `bad-stamps` event showed it. These are quiet nights without sound, counted from 5 s on: seed 1 before, and seed 77 after.

| Stamps on every node | Plant | Locked before | Locked after, with no bound exceeded |
|---|---|---|---|
| ±100 ns more noise | club, 300 s | 4.0% | 99.999% |
| ±100 ns more noise | Stenholt, 60 s | not run | 99.90%, after a cold start of 4.4 s |
| 1 in 1,000 out by up to 20 µs | club, 300 s | 10.1%, and 3 bounds exceeded | 100.000% |
| 1 in 1,000 out by up to 20 µs | Stenholt, 60 s | 58.4%, locked clocks **7.2 µs** apart, 262 bounds exceeded | 100.000% |

## What was chosen

**Forgetting was rejected.** A shortest round trip that ages out would also forget a real asymmetry, which is the one
thing that it is kept for. So the memory stays, and it is harder to get into: eight round trips in a row must agree.

**The noise is learned from the quieter direction** (`noise_meter`). Learning it from the round trip is simpler, but a
queue in one direction then passes for noise, and its mean is a hidden offset. That was rejected on paper, and not built.

## What went wrong on the way

A harness fed one link for 40 s, on 2,000 seeds for each case, and held every bound against the truth.

- **The servo took new noise for heat**, let go, and needed 10 s to calm down: Stenholt's cold start under noise took
  8.3 s. Telling it when the learned noise doubles brought that to 4.7 s.
- **The onset is the dangerous moment.** At twenty times the noise, the worst error under a bound of 500 ns was 1,306 ns.
  Coasting through exchanges that are far out both ways, and adding the round trips' scatter to the bound, made it 713 ns.
  That is still over the bound, for a few exchanges, in 23 seeds of 2,000. At five times it is one seed, by 3%.
- **Heat hides in noise.** With the fastest declared heat under five times the noise, 228 seeds exceeded a bound. A longer
  fixed allowance left 104. Adding the servo's own lag to the bound left none. At twice the noise, 31 seeds still do, by
  up to 22%. The reported bound has a quarter of headroom, except next to 500 ns.
- **The ends of a ramp taught noise**, and a delay both ways was no longer recognised. Errors that come alone teach nothing now.
- **Heavy noise still left a false shortest** in 458 of 3,000 seeds, since the average had been taken under a wider
  tolerance than it was then given. The run's own spread now sets its margin, and none did.
- **Ignoring short round trips hid the end of a delay** that had been there from the start (swarm seed 5000067). Two in a
  row now enter the bound.
- **An older fault.** A delay that was measured while the rate was unknown could "prove" that rate. It needs exchanges
  a millisecond apart. 312 of 200,000 such trials exceeded a bound, and now none does.
- Swarm seed 770000483 passes now. Our guess is that the choice between paths ignored a path's `surprise`, which it now
  counts. A smaller test of that night passes on the old code too, so the guess is not proven.

## Recordings

A signature says who wrote a message, and not when. A neighbour's two earlier lives were remembered, so an Announce from
any other was taken for a reboot, and threw the link's model away. A longer list cannot hold lives from before our own
boot, and a counter on a disk fails with an empty disk. So a new life must now answer a challenge before it displaces one that is speaking.

Replaying *all* timing found more: an answer recorded at one port proved a phantom at another, so each port now has its
own life. A recorded Sync with the right sequence number would have shortened the round trip, so a Sync now carries
an estimate of its time, and a Delay_Resp repeats the request's reading.
