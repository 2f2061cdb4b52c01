# `record` and `playback` were refused once a device or stream had been put back

**Seen.** "It would remove ramp on side output 1 (side is removed)."

**Found by.** An independent test of takes.

**Cause.** Each command applied the running show with its removed entries, and a removed one was matched to the live one of its name.

**Fix.** The commands leave removed entries out, as other edits do.

**Cost.** None.

**Test.** `test_a_take_starts_after_a_stream_was_removed_and_put_back`.
