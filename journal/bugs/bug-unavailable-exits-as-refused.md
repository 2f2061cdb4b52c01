# A change that found no controller exited as refused

**Seen.** `--at +5s` and `show apply` exited 2 with the controller off, so a script would not try again. `route list --stream` also said that a routed foreign stream does not exist.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The read that comes before such a change failed as bad input. The listing knew only the show's own names.

**Fix.** They exit 1. The listing knows the labels of routed streams.

**Test.** `test_a_change_that_needs_a_read_first_is_not_called_refused_when_no_controller_answers`, `test_a_group_without_an_sdp_is_joined_as_one_channel`.

**Cost.** None.

**Checked.** A tester of this fix tried thirteen forms of change, and found `route add --sap` left out. That is mended, in the same test.
