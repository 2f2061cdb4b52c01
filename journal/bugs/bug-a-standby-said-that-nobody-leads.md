# A standby with its own store said that nobody leads

**Seen.** `alarm list` there exited 0 with "No controller is known to lead", while another led.

**Found by.** An independent test of the change that added this alarm.

**Cause.** Any trouble was taken for a lost store, standing by too.

**Fix.** Such a standby gives an error that says that another leads, as it did before.

**Cost.** None.

**Test.** `test_two_stores.py`.
