# A retry for a relative time took a new time, and was then refused though the change fired

**Seen.** `route add ... --at +15s --id cue` was armed. The store was lost while the receiver was unheard. The same command was `pending` with a new time, and later exited 2.
Also, a refused `scene recall s --at +1s --id sc` was acknowledged under the same id once the scene existed.

**Found by.** A reviewer of the fix for [such retries](bug-retry-of-relative-time-is-refused.md).

**Cause.** Finding no time under the id was taken to mean that there had been no first try. An unheard receiver may have the time, and a refusal keeps none.

**Fix.** The command sends nothing in either case. It waits for the receiver, and exits 1 if `--wait` runs out. It repeats a refusal.

**Test.** `test_api.py::test_a_command_for_a_relative_time_takes_no_new_time_*` and `*_that_was_refused_*`.

**Cost.** With both `--id` and a relative time, a patch cannot be queued for a receiver that the store has never heard, and a corrected command needs a new id.

**Since.** [Another offset](bug-other-offset-passes-for-a-retry.md), and a refusal after a lost store, are mended too.
