# Heat can hide a delay that changes direction

[Mended](#the-fix) at the third attempt. The first two come first.

**Seen.** Two locked clocks were 1.03 µs apart in one night of twelve, with heat and a turning delay in a plant's first 6 s.

**Reproduced.** We drew nights for `tests/cases/noisy-chain.toml`: 0.5 to 4 µs both ways on both trunks, which passes to one direction over 2 to 10 s, and heat of 20 to 240 ppb a second at one end.
With both in the first 6 s, 54 of 1,000 broke `time`, one by 4.2 µs. Ten seconds later, 8 of 300 still did.

**Causes.** The offset moves by the passage plus the heat.

1. Once a link saw its rate change, it doubted only how far the offset had moved. If heat pulls the other way, the passage is more than that.
2. A young model's rate is so loose that it sees no change at all.
3. If the two cancel, there is nothing to see.

| Tried | Of those 54, still broken |
|---|---|
| A change of rate doubts the whole delay | 51 |
| That, at 4 deviations and not 6 | 49 |
| A model looser than 8 ppb counts as changed | 29 |
| The first, and looser than 12 ppb | 9 |
| **The first, and looser than 8 ppb** | **0** |

None of 500 fresh nights of that kind broke `time`. But it does nothing for the later nights: 9 of those 300. Nor did 4.5 deviations (8), or distrusting a model that lags as the delay comes (8).

**Test.** `ADelayBothWays.ThatComesToAYoungWarmingLinkAndTurnsGivesNoFalseLock`.

**Cost.** A delay that comes to a young or warming link gives no lock until it ends or is accepted. With 25 µs on every link of the towers, 3 nights of 60 broke `status`, against 2.

**Left open then.** The third cause. Take two nights behind boundary clocks, with 2 µs both ways on an amplifier's cables from 10 s on.

| Night | From 14 s | Asked for |
|---|---|---|
| A | nothing happens | `status`: a lock for 25 s |
| B | the amplifier warms by 0.1 ppm, and the delay passes to one direction over 20 s | `time`: no lock. It is 1.8 µs out after 18 s, on 12 seeds of 12 |

The stamps differ by less than their noise. `holdover` is safe in both, so the only cure is to give up the lock in A: any longer round trip would then need `accept-cable` at once.
That withdraws [a promise](../even-delays.md), and has not been done. Noisy stamps widen the hole, since the two need then cancel only roughly.

## A second reading

**The fix cost the promised lock.** The towers hid that, since each device has two paths. We cut the club's blue network and put 25 µs on every link at 10 s.
Chance loosens a filter now and then, and a loose filter's rate swings. Both were taken for heat.

| Build | Nights of 300 that broke `status` |
|---|---|
| Before the fix | 0 |
| With it | 15 |
| A twin of the filter that never loosens takes over as the delay comes, if it has fitted the measurements | 7 |
| **And at each exchange while the delay lasts** | **0** |

Real heat soon puts the twin out, and it is then dropped. The test is `ADelayBothWays.KeepsTheLockOnOneNetworkThoughChanceLoosensAServo`.

**Behind transparent switches no such lock is promised,** so `holdover` is safe in both nights and breaks nothing. A link through one now claims no lock under a delay.
The test is `ADelayBothWays.BehindTransparentSwitchesGivesHoldoverSinceHeatMayHideItsTurning`. The cost is the 25 s of lock there, until `accept-cable`.

| 150 nights of heat and a turning delay | Broke `time` before | Now |
|---|---|---|
| The noisy chain, from 10 s on | 17 | 0 |
| Boundary clocks, in the first 6 s | 1 | 0 |
| Boundary clocks, from 10 s on | 0 | 0 |
| The same, with heat matched to the passage within 10% and 0.5 s | 13 | 14 |

**The last row has no discriminator.** The open case is now night B above. These are its runs with seed 1, and night C is B with no heat:

| Night | The amplifier's offset has strayed, at 13, 17, 21, 25 and 29 s | It says | Worst true distance of the locked |
|---|---|---|---|
| A | 9, 2, 5, −5 and 1 ns | `locked` | 12 ns |
| B | 9, 3, 5, −4 and 1 ns | `locked` | 1.91 µs |
| C | | `holdover` by 17 s | 203 ns |

Advance a clock by x(t), shorten the way to it by x(t) and lengthen the way back alike, and every stamp at both ends stays the same. So the link's own recent rate shows nothing.
The other network and the neighbours are reached only over the amplifier's two cables, and B does the same to both.

**The assumption that B breaks** is in [even-delays](../even-delays.md#what-can-be-known): heat does not mirror a change of asymmetry, in rate and in its start, on every path of a clock at once.

## The fix

**Fix.** That assumption is gone. Under a longer round trip a link claims only what holds whichever way the delay lies: the lesser of half the excess plus the skew that it takes out,
and the bound of its model from before the delay, grown by `drift_ppb`. The skew is still taken out of the estimate, so clocks stay as close as they did. A delay one way had the same credit, and has lost it too.
When the delay ends, the offset that comes to light also widens the doubt of the rate.

That deleted the detector of even delays, the watch for a passage, the twin filter, the straying and coasting that a claim carried, and their TLV: about 400 lines. It also mends [the turning after a ramp](bug-delay-turns-after-a-ramp.md).

Half the excess alone would be simpler. But a device would then go from `locked` to `unlocked` at once under 11 µs, and one that is set to mute would fall silent while it is provably in step.

**Cost.** A clock whose every path is delayed keeps its lock for under 1 s, and not 25. If the delay is over 10 µs it is `unlocked` after 7 s. [The lock under a ramp](bug-K20-even-ramp-on-a-long-chain.md) is withdrawn.
The checker asks for no lock through such a link until `accept-cable`, and still asks for everything else. [The figures](../look-alikes.md#what-holdover-cost) are for whole nights.
A switch of an earlier build still takes the credit on its own links.

**Test.** `ADelayBothWays.WhoseTurningHeatHasCancelledGivesNoFalseLockAsItEnds`, `ADelayBothWays.ThatRampsInAndThenTurnsOnTheAmplifiersOwnCablesGivesNoFalseLock`, and both nights in `test_limits.py`.
