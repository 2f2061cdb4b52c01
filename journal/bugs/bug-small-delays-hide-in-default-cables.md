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

## The allowance for the kernel

**Seen.** Under `kernel` stamps, 5 µs one way from power-up gave a lock 2.5 µs out. So did 3 µs under `phy` stamps with `delay_filter = "lucky"` or `"none"`, which got the same 6 µs by mistake.

**Fix.** Only `kernel` stamps get an allowance, and it is 700 ns. Half of anything beyond it enters the bound. On a host with a load of 60 on 32 cores, the club's shortest round trips were 449 to 508 ns
over their cables', and 573 in their first second. The sim's model has about 230.

**Test.** `ADelayOneWayFromPowerUp.DoesNotHideInTheAllowanceForKernelStamps` and `GivesNoFalseLockUnderAnyFilter`.

**Cost.** A host whose kernel is half as slow again as that one widens every bound, and one that is twice as slow will cost the club its lock.

What a fast host left unused still hid up to 270 ns on each link, and [was mended later](bug-delay-hides-under-kernel-stamps.md).

**Checked.** An independent reader looked for a way to keep a generous default length, and found none. Cables of 100 m on both legs give the same stamps as default ones that are 880 ns slower one way on both legs,
so the other network cannot tell. Three such cables on one path are 1.3 µs out. The 60 m that still lock are what is left of the 500 ns after noise and heat.
With the smaller allowance, the club's bad night under `kernel` stamps held in its one run in the rig, on a busy host, locked for 98.9% of the time as before.
