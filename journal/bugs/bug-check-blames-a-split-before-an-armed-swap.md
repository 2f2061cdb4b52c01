# The checker blamed a route that was split just before an armed swap

**Seen.** A patch split a route 300 ms before a swap of its first output fired. The swap rightly took only what was left, and `corvane check` said that the far end "ran a route that nobody asked for".

**Found by.** A tester of the core, on real processes.

**Cause.** Within 500 ms of an armed change, the checker allows either order. It let the swap meet a route that the patch had added, but not one that it had cut short.

**Fix.** It allows that too, in the same 500 ms. This makes the checker pass more nights.

**Test.** `tests/blackbox/test_check_armed.py`, which also plants a swap that was due before the split.

**Cost.** None.
