# The console's Undo removed a colleague's later route

**Seen.** A console's answer was held up for 5 s, and a colleague patched the same output meanwhile. Undo then silenced it.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** What the change had made was read from the routes when its answer came.

**Fix.** Undo declines if, by that reading, the log had somebody else's later request for the same receiver.

**Test.** `test_undo_spares_a_patch_that_was_made_while_the_consoles_answer_was_lost`.

**Cost.** One more read for each change. Undo also declines if that later request was for other outputs of the receiver.

**Checked.** A tester of this fix held the request up instead of its answer, and Undo still removed the route. The log is now read from before the change: `test_undo_spares_a_patch_that_was_made_while_the_consoles_request_was_held_up`. That is a second read for each change, and the first in a tab fetches the whole log.
