# A large etcd store never opened again

**Seen.** With 256 scenes of Stenholt in the store, a restarted controller never led.

**Cause.** The whole log was read in one request of at most 1.4 s, and nothing renewed the lease until it was decoded.

**Fix.** It is read about 2 MiB at a time, each part under the fence, and the lease is renewed between parts, during the
replay and while a compaction is encoded. The time that a leader spends loading no longer counts as hearing no device.

**Test.** `store.Etcd.ALargeStoreIsReadInPartsBetweenWhichTheLeaseCanBeRenewed`.

**Cost.** One call to etcd for every 2 MiB or 128 records, at each takeover.

**Checked.** An independent reader read the change and ran the case again, but did not vary it; it held.
