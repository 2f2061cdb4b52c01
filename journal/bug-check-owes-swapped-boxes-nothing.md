# The checker owes two boxes nothing once they have changed places (open)

**Seen.** A spare and another node's first box changed places. In forged evidence either was silent for 2 s, from 4 s afterwards, and `corvane check` said that `play` held. Only `gaps` broke, as the silence was not reported.

**Found by.** A reviewer of the fix for [such a swap](bug-check-blames-a-swap-with-a-spare.md).

**Cause.** The checker knows a box by its cables, and `absences_of` takes each of the two to be out of the show for as long as the file gives its old place to the other. That is the rest of the night, and not just the swap.

**Open.** The case is `check-owes-swapped-boxes-nothing`. Following a box to its new place has not been tried.
