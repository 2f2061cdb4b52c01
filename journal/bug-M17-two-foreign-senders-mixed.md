# Two foreign senders on one group were mixed

**Seen.** The output changed senders hundreds of times a second.

**Cause.** A foreign packet's address and SSRC were not looked at.

**Fix.** Foreign streams pass the `SourceFilter` of [M10](bug-M10-two-senders-mixed.md).

**Test.** `ForeignSenders.ASecondSenderOnTheGroupIsNotMixedIn`.

**Cost.** A sender that restarts with a new SSRC is played 100 ms after its last old packet at the soonest.
