# A removal on an old store changes a last word

**Seen.** `swarm --edits --replay 520000099`. One request was `acknowledged` and another `unprotected`. The controller came back on an older store, in which both were pending.
An apply then removed their receiver, which could not be heard, and both were called `superseded`.

**Found by.** The swarm.

**Cause.** There were two.

- A leader that removed a receiver ended its requests at once, by the receipts in the store, though it had not heard the later ones.
- Where a removed receiver's requests did wait for its receipts, the next leader found no receiver of that name, and called them `superseded` (`Term::abandon_orphans`). This was the cause in 77130025.

**Fix.** The requests of a receiver that is removed unheard wait for its receipts. They give up only once the removal has ended and the box is out of reach, and never on a store that has proved to be an old copy.
A new leader looks for a request's part at removed receivers too.

**Test.** `AnOldStoresPatch.*`. `ShowEdits.APatchForADeadReceiverEndsWithItsRemovalAfterARestartOrALostStore` shows that plain use still ends.

**Cost.** After a restart, such requests are `pending` for as long as the removal is. On a store that has proved old they are `pending` until the box is heard, and a restart no longer ends that.
A ledger's record has a new field, which earlier builds skip.

**At first left open.** If no device shows that the store is old, and the crew removes the receiver as switched off, its requests are still `superseded`. Take two nights. In one, a patch waits for a dead amplifier,
the controller restarts, and the crew removes the amplifier. In the other the amplifier came back and the patch was acknowledged, and then it died, and the controller returned on a copy from before that.
The store, every disk in reach and the requests are the same in both, so the answer is the same. The first night is plain use, and its request must end; so the second is told `superseded`.
The only other answer, `pending` for ever on both nights, trades this for `request-stays-pending` on the commoner night. The case is `removal-on-an-old-store-changes-a-word`.

**Mended** by `2ee33ec4`. That case passes unchanged, and is the test `AnOldStoresPatch.KeepsItsWordThoughNoDeviceShowsThatStoreToBeOld`.
