# The checker took a late copy of an apply for a return to an old show

**Seen.** A right patch was "acknowledged under a name that the show no longer had", and "ran a route that nobody asked for".

**Found by.** The check of the promises (`sqlite slow 42086`).

**Cause.** An old store answered a late copy of an apply before it had fetched the show, and recorded its own version with it. The checker took that for a new apply of that version.

**Fix.** The copy of an acknowledged apply leaves the latest version in force, unless a device has lost its disk since.

**Test.** `test_an_old_store_that_answers_a_late_copy_of_an_apply_takes_no_name_back`. It forges the record that the night had, and then plants an old name.

**Cost.** None.
