# A list, a long pattern or NMOS held up a mute

**Seen.** At ten sites the PA sounded on for 1.5 s beside `output list`, and for 9 s beside a label with NMOS on.

**Found by.** An independent test.

**Cause.** One thread read every request, wrote every list, followed each version and rebuilt NMOS's catalogue.

**Fix.** The thread that reads requests serves only routes, scenes and outputs, and a second does all else. A query's pattern has 64 characters at most. NMOS makes again only the receivers of a device that has changed. See [the decision](../edits-at-scale.md).

**Test.** `tests/api/threads_test.cpp`, `test_request_work.py`.

**Cost.** Two more threads. Reads still wait for each other.
