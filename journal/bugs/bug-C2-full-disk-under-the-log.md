# A full disk under the log ended the whole show

**Seen.** With `corvane up > show.log 2>&1`, the launcher aborted at its next progress line, and every node died with
it. An installed controller aborted as it said that its store's disk was full.

**Cause.** `fmt::print` throws when a write fails.

**Fix.** All that a running plant or node prints goes through `base/log.hpp`: a bounded queue, and a thread that writes
it and ignores failures.

**Test.** `test_logs.py::test_a_plant_plays_takes_a_fault_and_ends_in_good_order_whatever_becomes_of_its_log`.

**Cost.** One more thread. Lines are lost, without a count, while the log cannot be written. A crash loses the lines
that were still queued. A program whose reader has stalled takes up to 2 s longer to end.

**Checked.** An independent reader ran 750 commands that end with an error on a loaded host, 150 of them at the lowest priority, and some with a closed or full output. None lost its message or hung.
