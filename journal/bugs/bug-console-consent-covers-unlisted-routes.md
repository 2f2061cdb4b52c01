# A yes to one listed route removed others too

**Seen.** The console listed one route that an apply would remove. A colleague patched another on that receiver. The operator agreed to "that route", and both went.

**Found by.** A tester of the clients, on real processes.

**Cause.** The yes was sent as `may_remove` of whole receivers.

**Fix.** A diff gives a digest of its list, and the console sends that back as `if_removals`. The controller refuses the apply if it would now remove another list. Comparing again in the page would not do, since an apply can be put off for long.

**Test.** `test_a_yes_to_the_listed_removals_covers_no_route_that_was_patched_since`.

**Cost.** One more optional field in the API and in `ApplyShow`. If the list has changed at all, the file must be compared again.
