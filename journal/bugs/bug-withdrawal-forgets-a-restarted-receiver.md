# After a blackout and one more restart, a withdrawal did not name the receiver that had switched

**Seen.** The withdrawal was acknowledged, and that receiver played the withdrawn change on.

**Found by.** A tester of the fix for cues that switched before a blackout, on real processes.

**Cause.** Only the receiver's status said that the cue had fired, and its disk drops that once the controller has folded the cue.

**Fix.** The store keeps the last 64 such cues of each receiver.

**Test.** `SwitchedBeforeABlackout.AWithdrawalStillNamesThemAfterTheyAndTheControllerHaveRestarted`.

**Cost.** One more field in the store's record. If the store is lost as well, that receiver is still not named.
