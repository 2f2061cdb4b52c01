# Going back past a swap of two racks' names swapped their sound

**Seen.** An apply swapped the names `left` and `right`. The export from before it was then applied. The names stayed swapped, the routes were patched again, and each box played the other's channel.

**Found by.** A tester of the operator's tools.

**Cause.** Nodes are matched by name before uid, so the file was taken for one that knew of the swap.

**Fix.** `check_passed_names` refuses it. A file that has only lost its `was` lines since the swap reads the same, so no guess is safe.

**Cost.** After a swap of names, the file must keep its `was` lines or give each `id`.

**Test.** `Revision.IsRefusedIfItMayBeFromBeforeANodeTookAnothersName`.
