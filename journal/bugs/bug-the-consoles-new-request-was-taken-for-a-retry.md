# After a lost store, the console's next change waited for the keepers

**Seen.** With the keepers off, a mute stayed `pending` in the console, where the command line's was acknowledged.

**Found by.** [A review of the tests](../test-review-9.md#the-sims-crew).

**Cause.** A change that read no log first was sent with the last reply's ticket. The new leader took it for a retry, whose outcome the keepers might have.

**Fix.** Each change has a ticket of its own: that of the log which it has just read, or else none until the leader gives one.

**Cost.** One more round trip for such a change, as on the command line. An unmute that is made just as the quorum goes now lifts an unsaved mute at once.

**Test.** `test_the_console_needs_no_keepers_after_a_lost_store`.
