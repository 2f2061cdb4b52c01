# An edit took time as the square of the show

**Seen.** A label took 2.9 s at ten sites and 10.7 s at twenty, and the watchdog killed the controller.

**Found by.** An independent test.

**Cause.** Nine searches ran once for each node, route or part, each through all the nodes, streams or parts. The version was compiled three times, and decoded again for the API.

**Fix.** Voters are counted once, and each search has an index. The version that was compiled for its write is the one that runs, and the API shares it. Each stage gives the watchdog a sign.

**Test.** `test_request_work.py`.

**Cost.** The compiled version is kept while it commits.
