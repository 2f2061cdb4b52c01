# Small delays one way hid in the allowances for cables, and added up to a false lock

**Seen.** Three cables of default length were each 900 ns slower one way from power-up. Two amplifiers said `locked` 1.3 µs apart.

**Cause.** A round trip was believed in full up to an allowance: 90 m for a default cable, 4 km behind undescribed transparent switches, and four errors of a stamp on every link.
A longer cable and a delay one way give the same stamps, so any allowance hides half of itself on each link of a path.

**Fix.** The first two are deleted, so half of whatever the show does not account for enters the bound. Behind undescribed switches the grandmasters' own cables count.
The third shrinks with the margin of the shortest round trip, to a fifth.

**Test.** `ACableOfNoStatedLength.HidesNoDelayOneWayThatCouldAddUpWithOthers`, `AChainOfCables.HidesNoDelayOneWayThatIsWithinEachOnesNoise` and
`ANetworkOfUndescribedTransparentClocks.HidesNoDelayAndLocksOverALongWayOnceThatIsAccepted`; `swarm --asymmetry`.

The new draw found one more false lock, 7.4 µs out (`--edits --asymmetry --venues` 776000028). A delay one way ended just before a new venue was applied. The link forgot its long
round trip, and with it the doubt, but kept its model for one more pulse. It now keeps both: `Link.KeepsTheDoubtOfALongRoundTripThatItForgetsUntilItHasMeasuredAgain`.

**Cost.** None where the lengths are right. Each 10 m that the show leaves out adds 49 ns to the bound, so about 60 m on one path cost the lock until they are stated or accepted.
Behind undescribed transparent switches that includes the trunks.

**Open.** The allowance of 6 µs for the way through the kernel remains, and hides a delay in the same way (`delay-hides-under-kernel-stamps`). `surveyed = true` removes it.
To remove it always was not tried: what real kernels add to the shortest round trip must be measured first, since half of that would enter the bound on every link.
