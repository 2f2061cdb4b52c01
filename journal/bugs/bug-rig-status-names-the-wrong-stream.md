# A rig's status gives streams their old names

**Seen.** After an apply, `corvane status` called a renamed stream by its old name, and a new one "a foreign stream".

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The launcher knows only its own file.

**Tried.** Taking each route's name from the controller's list was written, and dropped: this status is the one view of what the devices play that does not rest on the controller's word,
so it would have hidden a wrong stream. The devices cannot send the name, since a rename gives them no new table.

**Fix.** Which stream plays is still the device's word. The leading controller's process tells the launcher only what each stream is now called, and the launcher keeps that when the controller dies.
The latency is the one that most devices say they have.

**Cost.** 1 MiB of shared memory for each controller. On several machines, a launcher that has no leading controller still has only its file's names.

**Tests.** `test_a_rigs_status_calls_streams_by_their_present_names`, and `test_a_rigs_status_has_an_added_stream_and_the_applied_latency_even_once_the_controller_is_off`.
