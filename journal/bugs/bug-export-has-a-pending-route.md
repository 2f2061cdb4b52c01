# The export gave a pending route as the live patch

**Seen.** A patch stayed pending at a receiver that could not be heard. The export had that route, which never played, in place of the
acknowledged one, with no mark.

**Found by.** The check of the promises.

**Cause.** The export took the table as it would be after every request, for any receiver that had once been reconciled.

**Fix.** Where pending requests make that differ from what the receiver plays, the export has what it plays, with a comment. If
that is not known, it answers 409.

**Test.** `test_the_export_never_passes_a_pending_route_for_the_live_one`, in `tests/blackbox/test_listings.py`.

**Cost.** An export needs `--unconfirmed` while a receiver with a pending change cannot be reached.
