# A foreign sender that restarted in another format was played as noise

**Seen.** L24 was played as L16, at 95% of full scale.

**Cause.** Length was checked against timestamps only for a presumed format.

**Fix.** All foreign audio is checked. A packet with a new SSRC, a new size or a jump of timestamp is held until the
next one, on either leg, begins where it ends. A wrong format is a `wrong-stream` gap. Formats with equal bytes to a
sample period cannot be told apart.

**Test.** `ForeignSenders.NoPacketInAnotherFormatIsPlayedAndTheGapSaysWhy` and
`AFormatThatChangesInMidStreamIsNotPlayed`.

**Cost.** Such a packet is one packet time later, and is lost if the next is lost on both legs.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
