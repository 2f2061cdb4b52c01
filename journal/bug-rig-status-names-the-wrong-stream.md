# A rig's status gives streams their old names

**Seen.** After an apply, `corvane status` called a renamed stream by its old name, and a new one "a foreign stream".

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The launcher knows only its own file.

**Open.** The expected failure is `test_a_rigs_status_calls_streams_by_their_present_names`. Taking each route's name from the controller's list was written, and dropped:
this status is the one view of what the devices play that does not rest on the controller's word, so it would have hidden a wrong stream. The devices must send the name with their testimony.
