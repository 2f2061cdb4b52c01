# On a second night, `check` demanded nothing of an output with an armed change

**Seen.** One night armed the removal of a route for an hour later. The next night's evidence was edited so that the route never played, and no promise broke.

**Found by.** A reviewer of the fix for [second nights](bug-second-night-is-judged-broken.md).

**Cause.** `kept-table` did not have the cue's time, so the checker allowed the patches before and after it all night.

**Fix.** The record has the stamp. The change may switch only from half a second before show time comes to it. It must have switched 1.5 s after, on a night with no fault, no withdrawal and no earlier request for that receiver. On other nights it is in doubt from then on, like any pending request.

**Test.** In `tests/blackbox/test_second_night.py`: `test_a_route_is_owed_until_its_kept_removal_falls_due` and `test_a_kept_removal_that_never_switches_breaks_play`.

**Cost.** The fields of `kept-table` have changed. A kept cue is not held to its very sample.
