# `box replace` stayed pending while a foreign sender was off

**Seen.** The spare played its other routes. The reason also asked for red and blue, of a stream that has one leg.

**Found by.** A tester of [the fix for replacements](bug-replacement-goes-by-its-routes.md).

**Cause.** Only senders that report to the controller could be out of reach.

**Fix.** A foreign sender is out of reach if the spare has had nothing from it for 3 s, and no other receiver gets its stream. The reason names no networks for a stream with one leg.

**Cost.** If the spare is its only receiver, a foreign sender that is on and cannot reach the spare passes for one that is off. `route list` shows that route as `silent`.

**Test.** `ShowEdits.AReplacementDoesNotWaitForAForeignSenderThatNobodyHears`.
