# An apply gave one spare two places

**Seen.** By reading: a file that named a spare for one node was accepted while that spare filled another. The export then did not load.

**Cause.** The check of boxes ran on the file alone, and an apply keeps the replacements that the file does not know of.

**Fix.** The revised show is checked too.

**Test.** `Revision.IsRefusedIfItGivesASecondPlaceToASpareThatItDoesNotKnowOf`.

**Cost.** None.
