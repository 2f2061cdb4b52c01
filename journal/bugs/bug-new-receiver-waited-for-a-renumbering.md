# A receiver that was renumbered as it started stayed silent for 675 ms

**Seen.** Seeds 382560199, and 92200280 with `--unseen-delays --meet blackout`: owed packets were not played.

**Cause.** The receiver's two legs brought it two times within 2 ms. It took that for a meeting of two times, and waited for other outputs to leave their old places.

**Fix.** A renumbering in a receiver's first 5 ms makes it wait only if its sender has been renumbered too. One that had started 5 ms later would not have waited either.

Seed 372360588 was the checker's fault. It placed what a sender had captured by the renumbering of the receiver's *next* life, and so took for captured what never was.

**Test.** `ARenumbering.ThatComesWithAReceiversFirstShowTimeKeepsNoOutputWaiting`.

**Cost.** None.

**Checked.** An independent reader took out each of the two fixes. Seeds 92200280 and 372360588 then failed, and are now tests: `TheSwarmFound.AReceiverThatIsRenumberedAsItStartsDoesNotWait` and
`TheSwarmFound.CapturedPacketsArePlacedByTheReceiversLifeThatIsJudged`. Seed 382560199 no longer reaches the bug.
The night of `--harsh` 102130011, run with 30 other seeds, broke a promise 22 times before [the change to timing](bug-neighbours-echo-behind-transparent-switches.md) and the others of its day, and never after: `TheSwarmFound.TwoTimesMeetPromptlyAfterBadStamps`.
