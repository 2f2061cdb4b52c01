# A withdrawal said that a receiver had switched, though it never had the cue

**Seen.** A cue was armed and withdrawn while one receiver could not be heard. The store was lost, and both requests were retried after the cue's time.
The withdrawal was `superseded`: "it has switched already".

**Found by.** The check of the promises.

**Cause.** The retried cue was turned away there, and left a failed receipt. Any receipt passed for a cue that had been folded.

**Fix.** A failed receipt counts as a switch only if the receiver has said that the cue fired.

**Cost.** A cue that fired and was then overtaken has a failed receipt too. After a lost store its withdrawal is acknowledged, and names the receiver as `late`: it may have switched.
Any retry after the cue's time says that too, since a receipt does not keep when it was taken.

**Test.** `Words.AWithdrawalDoesNotSayThatARackWhichNeverHadTheCueHasSwitched`.
