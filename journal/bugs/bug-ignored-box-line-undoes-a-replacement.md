# A `box` line threw out a running box

**Seen.** In three ways, and the node fell silent.

- The line named a box that did not exist.
- `wedge` was renamed `left`, and the crew's file said `box = "left"`, which changed nothing. The same file was applied again after `box replace`, or after the rename that it made itself. `corvane check` passed the night.
- A stale line named a former box, which had since filled another node that the file gave a new box. This one was found by reading.

**Found by.** Reviewers of [the fix that ignores that line](bug-renamed-node-lost-its-box.md), and of the fix for swapped boxes.

**Cause.** Only `box replace` asked whether the new box could be heard. `revise_nodes` kept no record of a line that it ignored. And any former box that a file released passed for half of a swap.

**Fix.** An apply that takes the place of a running box for one that is not heard is refused. [Refusing every unheard box](bug-old-file-gives-a-place-to-a-dead-box.md) had left spares without a place,
so the old box must have been heard since the request first came. An ignored name is kept as a former box's. A former box comes back by a file only if that file gives the present box another place.
The checker no longer excuses a spare that loses its place to a box which does not exist.

**Cost.** Such an apply is `unavailable` for up to 3.2 s, until the old box has spoken or is out of reach. Only `box replace` moves a former box back, other than in a swap.
If neither box can be heard, the file is believed and the apply is `pending`: nothing tells a wrong line from a spare that is still in its case.
The evidence does not tell a line that gives the node's own name from no line, so the checker would still pass the second way.

**Tests.** `ShowEdits.AFileTakesNoPlaceFromARunningBoxForOneThatCannotBeHeard`, `AFileGivesThePlaceOfABoxThatHasJustDiedToASpareThatIsNotOnYet`, `ABoxLineThatWasIgnoredIsIgnoredWhenTheFileIsAppliedAgain`
and `TheCheckerExcusesNoSilenceOfABoxOrASpareThatWasAwayAndLostItsPlaceToNoBox`; `Revision.TakesNoFormerBoxFromAnotherNodeIfTheFileDoesNotKnowOfTheSpareThatFollowedIt`.
