# A test's relay took the RTP header extension for sound

**Seen.** `test_a_foreign_stream_on_our_clock_plays_on_the_very_sample_that_ours_does` failed once on a loaded host. The relayed pair was two samples out from the moment that the sender lost its grandmaster.

**Found by.** CI.

**Cause.** The test's own relay took every packet's payload to begin at byte 12. A sender without show time now [adds an extension](bug-late-output-behind-a-delay.md), and one that has just met a controller adds contributing sources.

**Fix.** The relay reads the header's length. No assertion has changed.

**Cost.** None here. Other makers' receivers that make the same mistake get noise from such packets.
