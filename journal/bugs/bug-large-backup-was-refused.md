# A large plant's backup could not be restored

**Seen.** With trims on 800 receivers, every restore failed: "a request holds at most 50000 edits".

**Found by.** An independent test of backups.

**Cause.** A restore's patch was held to the limit of a client's request.

**Fix.** Only the limits of the file apply to it, and those are checked when the backup is made.

**Cost.** The largest restores hold up the controller for longer than any other request can.

**Test.** `ARestore.MayHoldMoreEditsThanAClientsRequest`.
