# With `--nmos`, a viewer's reads held up a patch for 20 s

**Seen.** After 1,500 reads of the log, a patch took 14 to 21 s with `--nmos`, and 0.05 s at most without.

**Cause.** The NMOS paths' filter passed every request straight to the router, past `ReadQueue`.

**Fix.** It passes them to the queue.

**Test.** `AFloodOfReadsWithNmos.IsQueuedAndRefusedAllTheSame`.

**Cost.** NMOS reads take turns too, and a caller with 128 waiting gets 429.

**Checked.** An independent reader read the change and reran the case, and tried no new attack.
