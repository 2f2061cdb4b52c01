# A reused name sent the new stream as the old

**Seen.** `mix` was renamed `support`, a new `mix` was added, and the `was` line was deleted. A sender that booted from that file
alone sent the new stream to the old one's receivers.

**Cause.** A file gives a name its uid, and a packet was known only by its uid, sender and format.

**Fix.** Packets say what their sender calls the stream, and whether it has only a file to go by. A receiver is silent where the
two ends may mean different streams (`media/naming`).

**Test.** `ShowEdits.AFileThatHasLostItsWasNeverPlaysTheNewStreamForTheOld` and `AWasThatMayMeanEitherHolderOfAReusedNameIsNotTrusted`.

**Cost.** A header extension in each packet, and now and then a needless silence until a controller is heard.
