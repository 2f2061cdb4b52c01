# A half-done sheet was `superseded` to its client, and `refused` to whoever looked it up

**Seen.** Its label was saved, and then its patch met a lock. A sheet or a restore whose client stopped asking also stayed half done.

**Found by.** An independent check of clients' records.

**Cause.** Only the reply to the file's own request was translated. Only a client's retry sent the second step.

**Fix.** The request says that it is half done, and the log stores `superseded`. The controller sends the patch by itself, unless another request has come since the edit.
A restore that would change an armed scene is refused before it edits the show.

**Cost.** A request that was last told `unavailable` may take effect with no further try. Its reason says so.

**Test.** `HalfDone.*`, `test_an_import_whose_client_has_gone_gets_its_routes_as_well_as_its_labels`.

[A later fix](bug-half-done-restore-never-ended.md) covers a controller that dies between the steps.
