# A false lock just after a delay that had changed direction

**Seen.** A delay both ways passed to one direction over 10 s, and ended. The far devices said `locked` again within a second, and then ran off by up to 4.3 µs.

**Found by.** The check of the promises.

**Cause.** The link's model had learnt the passage as a rate. When the delay ended it doubted its offset, but kept that rate as certain.
And while such a delay lasted, what wander may hide was reckoned as for a settled model, even if the delay had come to one whose rate was still loose.

**Fix.** When a delay ends, the rate is doubted by as much as it changed under that delay. What may be hidden is reckoned by the model's own variance.

Behind four transparent switches with 60 ns of stamp noise, and four such delays in each night:

| Each way | Nights that broke `time`, and the worst | With the rate doubted | And the model's own variance |
|---|---|---|---|
| 4 µs | 11 of 30, 4.3 µs | 0 of 20, 383 ns | |
| 1 µs | most of 20, 1.33 µs | 1 of 20, 1.00 µs | 0 of 20, 758 ns |

Doubting only a change that wander cannot explain left 9 of 20 at 1 µs.

**Test.** `ADelayBothWays.ThatEndsWhileItPassesToOneDirectionLeavesNoFalseRate`.

**Cost.** A lock may return a few exchanges later after heat under a delay, and may end sooner under a delay that came to a loose model. In 60 nights of the club and the towers with a delay on every link,
one broke a promise with the second change, and one without. A passage of 100 ns a second or less can still exceed a bound, as [the limits](../../docs/design/timing.md#limits) say.
