# A slow ramp of delay on every link of a long chain costs the lock

**Seen.** 2 ms, the same both ways, came on every link of `shows/towers.toml` over 10 s. The clocks stayed within 0.15 µs, but the far
devices said `holdover` from then on, and `status` broke. The club holds, and so does towers under a ramp of 3 s.

**Cause.** Each link coasts through the ramp, and wander leaves it uncertain by 39 ns. Five deviations of that over eleven links are
650 ns. Most of it cancels along the chain, but no link knows that the next one coasted at the same time.

**Fix.** An Announce now says when its sender's last link coasted. The next link takes out twice the variance of what their shared oscillator
wandered while both coasted. By calculation that leaves 0.26 of the variance, which is not enough. So this error also counts for three deviations, and not five:
it is drawn once, whereas noise is drawn afresh all night, and the rest of a bound still holds at least 150 ns that is seldom used. The skew itself is
still measured, never taken for zero. A smoother that uses the rate after the ramp was not built.

**Test.** `ADelayBothWays.ThatRampsInOnEveryLinkOfALongChainLeavesItLocked` and `OnALongChainHidesNoSmallDifferenceBetweenItsDirections`.
Twelve seeds of the night held `status`, with the locked at most 216 ns apart and no bound short.

**Cost.** An optional TLV of 26 bytes, only after such a delay. The lock [lasts 25 s](bug-T10-delay-changes-direction.md) unless the delay is accepted.
See also [a delay both ways](../even-delays.md).

**Checked.** An independent reader reran the original case, and it held. But on 5 of 48 fresh seeds some amplifier's bound passed 500 ns for a moment, which breaks `status`.
In 104 nights of steps and ramps on towers and the club, no bound fell short and the locked were at most 234 ns apart.

**More margin.** A servo that chance had loosened for heat just before the ramp charged ten seconds of that looseness, though the offset then kept its course. Only the stamps' share of it now counts, and never less than half
the skew that was measured. The errors of offset and rate are no longer taken to be fully correlated. Now 1 of 72 seeds breaks `status`, by 0.2 device-seconds, with no bound short and the locked at most 248 ns apart.
No test of its own shows this, since a night that is so near the limit changes with every build.

What was left had [another cause](bug-mean-of-two-paths-widens-the-bound.md).
