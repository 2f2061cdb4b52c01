# A starved device's lock ended late in its records

**Seen.** Two devices whose control threads were starved for up to 18 s were 1.87 µs apart, and both recorded as locked.

**Found by.** A review of overloaded runs. That run was not repeated, and this is the cause that reading leaves.

**Cause.** Control records the lapse when it wakes. After a million records the merger no longer waits for it, so the lapse was dated late. A device that never woke had none.

**Fix.** The merger writes the lapse, 440 ms after control's last record, before it lets a lane's records pass that time.

**Test.** `RecordMerger.EndsTheLockOfAStarvedControlThreadBeforeTheLanesRecordsGoAhead`.

**Cost.** None. A controller still shows a silent node's last report for 1.6 s, with its age.
