# The checker owes two boxes nothing once they have changed places

**Seen.** A spare and another node's first box changed places. In forged evidence either was silent for 2 s, from 4 s afterwards, and `corvane check` said that `play` held. Only `gaps` broke, as the silence was not reported.

**Found by.** A reviewer of the fix for [such a swap](bug-check-blames-a-swap-with-a-spare.md).

**Cause.** The checker knows a box by its cables, and `absences_of` takes each of the two to be out of the show for as long as the file gives its old place to the other. That is the rest of the night, and not just the swap.

**Fix.** The checker follows a device's box to another's place (`audit/places`). Faults and records go by its cables, and requests by its place. It is absent only while it may be moving.
From then on it answers for that place's routes, acknowledgements and streams. So two first boxes may change places too, and their routes may differ; both were blamed before.

Random nights of such moves amid faults showed three things that honest boxes do, and the checker allows each. A box that has moved has no table, like one with an empty disk.
The box that had the place plays on until it can be told. And a receiver waits 2 s for a sender that was sending beside the last one.

**Cost.** None to the plant. Grandmasters are still known by their cables.

**Tests.** In `test_check.py`: `test_boxes_that_have_changed_places_play_each_others_routes_and_break_no_promise`, and the four after it. They plant a silence, the old place's route, a lost packet of a moved sender,
and an acknowledgement of a route that had not begun.
