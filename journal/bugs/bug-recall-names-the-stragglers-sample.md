# After a lost store, a recall's reply gave a late receiver's sample as its own

**Seen.** A recall switched one amplifier while another was unheard. The store was lost. The retry's reply gave the sample on which the second switched, 7 s after the first.

**Found by.** The check of the promises.

**Cause.** Receivers that answer from a receipt are left out of the reply, and its sample was cleared only if none was left.

**Fix.** It is also cleared if an earlier try has switched somewhere, and all that are left are late. They keep their own samples, and are still named.

**Test.** `Words.ARetryDoesNotGiveTheSampleOfTheRackThatItsFirstTryMissedAsTheScenes`.

**Cost.** None.
