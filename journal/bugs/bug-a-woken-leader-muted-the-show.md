# An old leader that woke muted the show

**Seen.** A frozen leader woke after the crew had muted and unmuted through its successor. It sent the mutes that lay in its sockets, and they stayed.

**Found by.** An independent test.

**Cause.** Only an OSC packet had an age.

**Fix.** The kernel says for how long an HTTP request lay unread. After a second, only a leader acts on it. Below that, the rack compares its age with the last unmute's.

**Test.** `test_a_controller_that_wakes_does_not_obey_a_request_that_lay_in_its_socket`, and `ItsCopyOfAMuteDoesNotActAfterAnUnmute`.

**Cost.** A system call for each change.
