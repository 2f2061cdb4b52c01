# A patch that was refused because a waiting refusal had its id played later

**Seen.** A mistaken patch waited for its receiver to save the refusal. Another patch under that id was refused. Once the first refusal was said, a late copy of the second played.

**Found by.** A reviewer of the fix for [refused patches](bug-refused-patch-plays-while-its-keepers-are-away.md).

**Cause.** Nothing kept the second refusal, and the id of a refused request is free for other contents.

**Fix.** That of [a reused id](bug-reused-id-refusal-is-not-kept.md): its receivers keep the refusal. It costs nothing more.

**Test.** `Words.APatchThatWasRefusedForTheIdOfAWaitingRefusalDoesNotPlayOnceThatIsSaid`.
