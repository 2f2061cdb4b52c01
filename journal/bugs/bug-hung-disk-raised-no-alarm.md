# A disk that hung stopped a rack's changes, with no alarm

**Seen.** A write blocked and never failed. The plant was PROTECTED, the rack played no more changes after some eighty, and after a restart of the
controller every apply was unavailable.

**Found by.** An independent test.

**Cause.** Only an error counted as trouble, and nothing timed a commit. A store that hung raised no alarm either.

**Fix.** A commit that has no answer after 5 s fails, and so do those behind it, so the rack acts as with a failing disk. The wait is counted in the
node's own turns, and is twice that of the last commit if that is longer, so a slow disk still saves. A store's commit raises the `store` alarm after
10 s.

**Test.** `ADisk.*`, `AtTheDesk.AStoreThatStopsAnsweringIsTold`.

**Cost.** A disk that takes over 5 s writes one commit twice.
