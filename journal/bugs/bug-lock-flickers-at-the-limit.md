# A lock whose bound was at the limit flickered eight times a second, for good

**Seen.** With kernel stamps behind transparent switches, devices said `locked` at each pulse and `holdover` before the next. Once relays were kept for longer,
that fell beside another device's return and broke `rejoin`, in `test_the_bound_stays_true_through_the_clock_wars[transparent-kernel]`.

**Cause.** A lock that had just been lost was taken again at once, however often that happened.

**Fix.** After 24 losses with no lock of 2 s among them, a lock is taken only when its bound would hold until the next pulse. A limit of 8 was tried first, and cost
too much under bad stamps: 98.7% locked, where 99% is asked. A count that any one good bound resets did not stop the flicker.

A follower also waits at most 5 s for a recovered link to hold a lock before it leaves its relay, since some links never will. That has no test of its own.

**Test.** `Hysteresis.ALockThatNeverLastsUntilTheNextPulseIsGivenUpUntilItWould`, and the night above.

**Cost.** That plant says `locked` for 0.3% of its night, and not 7.5%. It says `holdover` instead. With 340 ns of `stamp_noise`, time locked falls from 75% to 67%.
