# A patch that had played was later `refused`, once its rack was removed

**Seen.** Seed 330002383, with `--edits --keys`. A patch ended `unprotected`, and its client had not heard that when the store went back. An apply had removed the rack.
The new leader refused the retry after 0.8 s, for an unknown name, though the rack was running and had the receipt.

**Found by.** The swarm.

**Cause.** A ticket was taken as leave to skip a removed receiver. It says only that the client has had no outcome, and not that nothing ran.

**Fix.** The leader remembers which requests came with an earlier ticket. Such a retry waits while the removed receiver may yet be heard, and then has its receipt's outcome.
If the receiver has gone, the retry ends `superseded`, says that it may have run there, and the keepers save that. A first try is refused as before.
The console now keeps a request's ticket until a 503, as the command line does.

**Cost.** Such a retry waits up to 3.5 s after a restart. A first try with a stale ticket counts as a retry.

**Test.** `APatchAtARemovedRack.*`, and the seed. We did not answer `unavailable` for a receiver that has gone, since nothing that the crew can do would end that.
