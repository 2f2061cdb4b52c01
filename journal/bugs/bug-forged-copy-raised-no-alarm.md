# A forged or replayed packet was played, and nothing said so

**Seen.** By reading: from a sender's own address, a forged packet on one network won the merge. So did a foreign stream's packet from one timestamp wrap before.

**Cause.** The second copy of a packet was only counted. Sequence numbers were never read.

**Fix.** `CopyCheck` compares the digests of all copies. One that differs raises an alarm, and a leg that brings two different copies is refused while the other works.
A foreign packet is dropped if its sequence number cannot belong among its neighbours'. The show's own packets were never played one or two wraps later: 2^32 is no multiple of their length.

**Open.** The first forged copy is still played, and so is every one from a forger who also removes the true copies: two legs that differ do not say which is right.
After three wraps, a copy of our audio has the very header of a fresh packet, sequence number included. Only signed media could refuse either, and AES67 has none.
The case is `first-forged-packet-plays`.

**Test.** `Merge.OneCopyThatDiffersFromTheOtherLegsIsCounted`, `Merge.ALegThatBringsTwoDifferentCopiesIsNotPlayedWhileTheOtherLegWorks`,
`Foreign.ACopyFromOneTimestampWrapAgoIsNotPlayedAmongTheSendersPackets` and `test_native_intruders.py`.

**Cost.** A digest of each copy, and 6 KiB for a stereo stream. A new field in a device's status. A foreign sender that changes its sequence numbers without a pause or a new SSRC loses 100 ms.

**Checked.** An independent reader restarted a renumbered sender so that it used its packet numbers again. It was taken for a forger: the alarm was raised, a leg was refused, and a packet that only that leg brought was lost.
Copies are now not compared across 50 ms of silence: `Merge.ASenderThatRestartsIntoPacketNumbersThatItHasUsedIsNoForger`, which failed first.
By reading only: foreign streams are not compared, and no lawful sender's sequence numbers break the new rule, but for the restart named above. A forger whose copies always come second now gets its leg refused, where once it did no harm.
