# `backup` and `output list` gave up on a large plant

**Seen.** They said that no controller answers, of one that was well.

**Found by.** An independent test.

**Cause.** The command hung up after 0.8 s and asked again, and the controller still made every abandoned answer, in turn.

**Fix.** A read is awaited for as long as its controller answers a trifle on a second connection. A read that waits is dropped once its client has gone.

**Test.** `test_status_patience.py`, `threads_test.cpp`.

**Cost.** A client that closes its own side of the connection, and whose read has to wait over 0.1 s for its turn, gets 503.
