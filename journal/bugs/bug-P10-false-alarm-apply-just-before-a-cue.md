# The checker blamed a route that was made ready for a cue, and never sounded (P10)

**Seen.** An apply moved a stream to another sender 30 ms before a cue for that stream. The output played only the new sender, but `play` broke.

**Cause.** The receiver had already announced the route in its old form, and the checker allowed only the new.

**Fix.** An apply that may not have reached the receiver half a second before the cue leaves both forms allowed. This was mended [earlier](../controller-stores.md#wrong-guesses).

**Test.** `test_changeover.py::test_a_route_that_was_made_ready_for_a_cue_and_never_sounded_breaks_no_promise`. **Cost.** None.
