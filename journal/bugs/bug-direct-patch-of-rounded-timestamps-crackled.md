# A direct patch of a sender that rounds its timestamps crackled

**Seen.** ffmpeg playing a Matroska file gave 16 gaps a second, and as many skips that nothing reported.

**Found by.** An independent test.

**Cause.** The fix for feeds had missed direct patches, which placed each packet at its timestamp.

**Fix.** `FeedNumbering` lays the packets of a sender with its own clock end to end there too. A sender that claims show time is still taken at its word, or receivers that began at different packets would play apart.

**Cost.** Each packet of sound from a sender with its own clock is numbered, and each foreign route takes 10 kB more. The second lane does not cover such a sender once it has rounded. A packet that only the slower leg brings may be a gap.

**Test.** `RoundedTimestamps.*`.
