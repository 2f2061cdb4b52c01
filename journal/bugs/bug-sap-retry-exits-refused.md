# The retry of an acknowledged `route add --sap` exited as refused

**Seen.** After a restart of the controller, the same command with the same id said that no stream had that name, while the route played.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The command fetched the SDP first, and announcements are kept only in memory. A changed SDP would also have made it another request.

**Fix.** A retry of an edit that says `sap` is known without its SDP. With `--id`, the command sends it even if there is none, and the controller refuses it unless it is a retry.

**Test.** `test_the_retry_of_a_route_by_sap_needs_no_announcement_and_such_a_route_is_never_the_shows_own`.

**Cost.** An id that was refused because the stream was not announced yet stays refused, like any other. A controller of an earlier build does not know `sap`, and refuses this command's `--sap`: upgrade the controllers first, or use `--sdp`.
