# The `lucky` filter gave no lock behind a long transparent trunk, and a false one under bad stamps

**Seen.** With `delay_filter = "lucky"` and transparent switches, devices beyond 2 km stayed in `holdover` on a quiet night.

**Found by.** A reviewer of the fix for slow passages.

**Cause.** The rule that takes half of such a round trip into the bound is meant for a kernel's late stamps, but it asked for the filter's name.

**Tried first.** Asking for the stamps instead. The devices locked, but when every stamp then went bad by 300 ns, 24 nights of 30 broke `time`: `lucky` cannot learn noise.
Behind boundary clocks the old code did the same, on 1 night of 240.

**Fix.** That rule asks for the stamps, and a link uses `lucky` only where a kernel or an unaware switch holds messages up. Elsewhere round trips repeat, and it uses `levels`.

**Test.** `TheLuckyFilter.LocksBehindTransparentSwitchesAndALongTrunk` and `GivesNoFalseLockWhenStampsGoBad`.

**Cost.** The setting does nothing on a link with hardware stamps and no unaware switch.
