# A rack's log called the show's own streams foreign

**Seen.** A rack with no `--show` logged "plays a foreign stream (or a new one)" for every route that the crew had patched, and the same for its gaps. `show diff` called a file's foreign route "a foreign stream", and not by its label.

**Found by.** A tester of the operator's tools.

**Cause.** Records have only a stream's number, and the log looked that up in what the rack knew of the show when it started.

**Fix.** The device reports the names in each table that it takes, and the log uses those. The diff uses the label.

**Cost.** For each new table, the node's thread takes a lock that the log's thread holds for one look-up at most.

**Test.** `test_a_rack_with_no_file_logs_its_streams_by_name`, and `Diff.AForeignRouteGoesByItsLabel`.
