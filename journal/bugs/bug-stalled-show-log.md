# A stalled disk under the show log stopped the API

**Seen.** By reading, and then with a pipe that nobody read: after 8,192 waiting lines, the next entry blocked the thread that serves requests.

**Cause.** The log's queue waited for room.

**Fix.** It drops its oldest waiting line. The API still lists the last 5,000 entries from memory.

**Test.** `ShowLog.ADiskThatStallsHoldsUpNoEntry`.

**Cost.** Lines of the file, while its disk is over 8,192 behind.

**Checked.** An independent reader found no flaw by reading. The file does not say where lines were dropped.
