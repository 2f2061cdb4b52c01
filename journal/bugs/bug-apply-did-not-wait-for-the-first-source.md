# An apply that took the crew's backup away was acknowledged while the route was silent

**Seen.** A route was on a backup that the crew had given it. An apply removed that stream, with consent, and was acknowledged though the first source did not arrive.

**Found by.** The swarm (780200148, 550003535).

**Cause.** An apply worked out which routes it altered only where the file's own routes had changed.

**Fix.** It does so too wherever it causes a loss. **Cost.** Such an apply stays `pending` while the first source is off, as for a file's backup.

**Test.** `test_check_versions.py::test_a_version_that_takes_the_crews_backup_away_waits_for_the_first_source`.
