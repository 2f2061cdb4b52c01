# Deploying again overwrote the only copy of the keys in use

**Seen.** After `key change` on the controller, a new copy of its folder put generation 1 back, and no box heard it.

**Found by.** An independent test of deployments.

**Cause.** `deploy` writes the controller's `show.key` from its own, and cannot know of the change.

**Fix.** In a deployed folder, `key change` also writes `show.key.changed`, which `deploy` never writes. The later of the two is read. Leaving `show.key` out of a second deployment was no answer, since the first may never have been copied.

**Cost.** One more secret file, and one more credential in the unit.

**Test.** `test_keys_that_were_changed_on_a_controller_outlast_the_next_copy_of_its_folder`.
