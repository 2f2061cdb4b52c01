# The console could choose another node for a spare to replace

**Seen.** A test chose `array` in the list of places, and the page took another node.

**Found by.** CI, on a loaded machine.

**Cause.** The list is sorted again when a node is lost, and its entries had no keys. So an entry became another node's between the look and the click.

**Fix.** Each entry has its node's name as its key.

**Test.** `test_the_console_lists_new_boxes_and_replaces_and_adopts`, which showed it once. It does not force the moment.

**Cost.** None.
