# A sender's spare was acknowledged, and none of its routes played

**Seen.** The desk had `red_address` and `blue_address`, and its spare had others.

**Found by.** An independent test of spares.

**Cause.** Receivers take a stream only from those addresses, and nothing compared them with the spare's.

**Fix.** The replacement is refused, with both addresses and the remedy. The show's addresses are not changed unasked, since other makers' receivers go by them.

**Cost.** None.

**Test.** `AnApply.IsRefusedIfASendersSpareLacksTheAddressThatTheShowGivesIt`.
