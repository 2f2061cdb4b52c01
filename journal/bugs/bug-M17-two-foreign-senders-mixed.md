# Two foreign senders on one group were mixed

**Seen.** The output changed senders hundreds of times a second.

**Cause.** A foreign packet's address and SSRC were not looked at.

**Fix.** Foreign streams pass the `SourceFilter` of [M10](bug-M10-two-senders-mixed.md).

**Test.** `ForeignSenders.ASecondSenderOnTheGroupIsNotMixedIn`.

**Cost.** A sender that restarts with a new SSRC is played 100 ms after its last old packet at the soonest.

**Checked.** An independent reader sent foreign video with its own SSRC and sequence numbers on each leg. The filter never
took the second leg, so the loss of the first was a gap. Copies are now matched by timestamp, row and pixel:
`Foreign.PicturesThatEachLegNumbersInItsOwnWayAreTakenFromBoth`. Legs that differ in SSRC and are also cut into different
packets still cannot be matched.
