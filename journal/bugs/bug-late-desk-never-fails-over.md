# A late desk dropped out again and again, and never failed over

**Seen.** A first source that came 100 ms after its backup lost 70 ms three times. The outputs cut back and forth. A late backup had the same effect.

**Found by.** An independent test.

**Cause.** The pair counted the backup's packets since the first source last arrived, and not the samples that it lacked.

**Fix.** When either source shows a hole in the first, the pair looks for 20 ms of it in the merges' histories.

**Test.** `ABackupSource.StaysAfterTwentyMillisecondsThoughTheFirstComesLaterThanItDoes` and `ThoughItComesLaterThanTheFirst`.

**Cost.** With a late backup, what the first source has played by then stays, so there is one more cut.
