# The controller read the first receiver of a reply that had none

**Seen.** Five tests aborted in the build with AddressSanitizer and the library's assertions. In the ordinary build the read went unnoticed.

**Found by.** `make sanitize`'s run of the C++ tests.

**Cause.** A retried recall that every receiver answers from its receipt lists no receivers. `Term::complete` looked at the first.

**Fix.** It looks only once it has found one that failed.

**Test.** `ALateRecallQueuedForUnheardRacks.DoesNotRunAtARackThatKeptItsMark`, under `make sanitize`.

**Cost.** None.
