# A superseded recall became acknowledged

**Seen.** A recall waited for a receiver, an apply removed that, and the recall was `superseded`. The store was lost, and a late copy was `acknowledged`.
Seed 88100112 of `--edits --keys --stores --splits --copies --armed` showed it.

**Cause.** Only the removed receiver's part had failed, and nothing but the store knew that.

**Fix.** The other receivers are given a mark of it before the word is said. A retry that finds the mark is `superseded`.

**Test.** `ShowEdits.ARecallThatARemovedReceiverNeverTookStaysSupersededThoughTheStoreIsLost`.

**Cost.** One more table on each of those receivers, and a wait of up to 1 s for their disks.
