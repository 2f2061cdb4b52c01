# A burst of bad stamps hid heat from the bound

**Seen.** Locked clocks were 337 ns from their leader, with a bound of 272.

**Found by.** 5,000 random nights of delays, bad stamps, heat and takeovers on two rooms, of which one showed it. The seeds in [swarm-locks](../swarm-locks.md) no longer do, so it is not known whether they had this cause.

**Cause.** While round trips scatter, exchanges get little weight, and the model all but coasts for a second. Each still counted as a fresh measurement, so the bound allowed for no heat in that second.

**Fix.** Such an exchange vouches only for an earlier time, by the rule that already held for noise that has been learned.
That is only for a model that is good. A poor one does learn from such exchanges, and with the rule on that too, an output behind very bad stamps echoed for up to a second longer.

**Cost.** A burst of bad stamps can cost the lock for longer. In 1,000 harsh nights, locked time went from 72.1% to 71.9%, with other changes.

**Test.** `ABurstOfBadStamps.HidesNoHeatFromTheBound`. Without the fix 7 of 150 seeds fail, and with it none.
