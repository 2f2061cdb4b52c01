# Pieces of messages were kept for ever

**Seen.** 100,000 datagrams under a retired key added 146 MiB to the controller.

**Cause.** Unfinished messages were bounded for each sender, but a datagram chooses its own sender.

**Fix.** Each key has 32 messages and 32 MiB at most, and all keys 128 MiB. The oldest go first.

**Test.** `AFloodOfPieces.UnderManySendersCostsItsOwnKeyItsOldestMessagesAndNoOtherKeyAny` and
`AFloodOfPieces.IsBoundedInBytesForOneKeyAndForAll`.

**Cost.** No control message can be longer than about 27 MiB.

**Checked.** An independent reader read the change and reran the case, and tried no new attack.
