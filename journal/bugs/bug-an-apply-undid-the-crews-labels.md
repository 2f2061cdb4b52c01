# An apply undid the crew's labels

**Seen.** A file that agreed with a label was applied, the label was changed, and the same file put the old one back. The labels of `stream add --label` went at the first apply of a file that had the stream.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** A file whose labels equalled the running ones was not remembered, because `stream add` and `box adopt` send an export, which could not be told from a file. An added stream's labels counted as a file's.

**Fix.** Those edits carry what the last file said, so every real file is remembered. That alone would have made the crew's label the file's, for an older file to remove. So the show also lists the places where the two agree.

**Cost.** One more field in a stored show.

**Test.** `Labels.OfTheCrewStayWhenAFileThatOnceAgreedWithThemIsAppliedAgain`, and the two after it.
