# `show keep` and `show reset` exported the wrong show

**Seen.** `show keep --side SPARE` exported the side that it kept. `show reset` on a new store exported the controller's file, waited for the boxes, and wiped their show. A reset exported no fork.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** The command worked out the kept side by other names than the controller did. It exported once, before the request began to wait.

**Fix.** The controller lists the names that choose each fork, and a digest of its show, routes and forks. The request is `unavailable` while that digest is out of date, and the command then exports again. `if_version` would not do: it ends in a refusal, and misses routes that are reported later.

**Cost.** A command that waits may leave several exports; the last is the newest. A fork's export has its file's routes, and not those patched by hand.

**Test.** `EndedFork.IsListedByTheNamesOfItsNodesAndOfItsBoxes` and `EndedFork.AResetWaitsForAnExportOfAllThatItGivesUp`.
