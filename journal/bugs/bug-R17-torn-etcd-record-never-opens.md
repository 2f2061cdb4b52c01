# After a torn etcd record, no controller led again

**Seen.** A leader died amid a large record. Each successor lost its lease before it had opened the store.

**Cause.** The torn end was searched for a sound record, with a checksum of megabytes at many offsets, and the lease was
not renewed meanwhile.

**Fix.** etcd damages nothing, so the log is walked by its lengths and a short end is dropped. The lease is renewed
during the replay.

**Test.** `store.Etcd.ATornRecordIsDroppedWithoutBeingSearched`.

**Cost.** None.

**Checked.** An independent reader read the change and ran the case again, but did not vary it; it held.
