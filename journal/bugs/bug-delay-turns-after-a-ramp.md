# A delay that turns after a ramp gives a false lock

**Seen.** 2 ms both ways ramped in on two chains of nine switches, and then passed to opposite directions at 27 ns a second. Locked amplifiers were up to 1.43 µs apart, with no heat.

**Causes.** We traced one night. A far clock's error is the ramp's skew, plus the 180 ns that it follows, plus the passage that its own wander cancels.

1. Only the whole path's straying was judged. After a coast of 10 s a link's rate is uncertain by 5 ppb, so of twelve amplifiers some cancel much of the passage.
   They kept their locks behind a switch that was in `holdover`. They also looked like the best paths, so the other network took its time through them.
2. The test of whether straying could make a lock false left out the skew, which was about 190 ns on one leg.

A wrong guess: that a claim loses its straying between the networks. It does not.

**Fix.** A link judges the straying that comes to it, before it adds its own. If that is over 180 ns, and with the doubt and three deviations of the skew over 500 ns, the path gives no lock.
The allowance for hidden wander takes in the skew too.

| Nights of 40 that broke a promise, after a ramp of 10 s | Trunks turn at 19 ns a second: `time` | Cables turn at 22: `time` | The towers, for 17 s with no turn: `status` |
|---|---|---|---|
| Before | 10 | 11 | 3 |
| Judge what comes, at 2.5 deviations | 0, and at worst 995 ns | 6 | not run on 40 |
| And the skew in the allowance, at 0.84 of its weight | 0, and 995 ns | 5 | 5 |
| **Three deviations, and the whole weight** | **0, and 889 ns** | **3** | **7** |
| At 1.2 times the weight | 0, and 867 ns | 2 | 13 |

| Switches in a chain | Ramp | What turns, in ns a second | Nights | Broke `time` before | Now | Worst now |
|---|---|---|---|---|---|---|
| 9 | 10 s | trunks, 27 | 60 | 23 | 0 | 869 ns |
| 9 | 10 s | trunks, 19 | 60 | 17 | 0 | 888 ns |
| 9 | 10 s, on trunks alone | trunks, 19 | 60 | 1 | 0 | 862 ns |
| 9 | 10 s | trunks, 45 | 30 | 0 | 0 | 685 ns |
| 9 | 10 s | trunks, 35, from 6 s later | 30 | 11 | 0 | 840 ns |
| 9 | 5 s | trunks, 25 | 30 | 11 | 1 | 1.04 µs |
| 9 | 1 s | trunks, 25 | 30 | 8 | 1 | 1.05 µs |
| 12 | 7 s | trunks, 22 | 30 | 4 | 1 | 1.04 µs |
| 5 | 10 s | trunks, 22 | 30 | 14 | 0 | 967 ns |
| 2 | 10 s | trunks, 22 | 30 | 16 | 1 | 1.11 µs |
| 9 | 10 s | amplifiers' cables, 22 | 60 | 19 | 5 | 1.09 µs |
| 9 | 10 s | amplifiers' cables, 30 | 60 | 10 | 8 | 1.18 µs |
| 2 | 10 s | amplifiers' cables, 25 | 30 | 10 | 8 | 1.28 µs |
| 2 | 1 s | amplifiers' cables, 18 | 30 | 0 | 0 | 995 ns |

So it never needed a deep plant.

**Test.** `ADelayBothWays.ThatRampsInOnTwoLongChainsAndThenTurnsGivesNoFalseLock`.

**Cost.** The towers lose such a lock early more often: the first table's last column. After a step, 2 nights of 16 broke `status`, as before.

**What was left.** The rows that still broke. Where a device's own cables turn, no switch sees it, and the device cannot tell it from its wander.
`holdover` soon after any ramp would be safe. That withdraws [the lock after a ramp](bug-K20-even-ramp-on-a-long-chain.md), and [has now been done](bug-heat-hides-a-turning-delay.md#the-fix).
