# Under AES67, one fault at power-up kept the plant silent for 16 s

**Seen** The first grandmaster died 7 s after power-up, and the backup began its 8.6 s of listening again. And with one device off, a cold start locked only after 10.5 s.

**Found by.** A tester of the core's time and sound.

**Cause** Listening was counted from each new proposal. And a new time waited 2 s for a rival's holdover to end, though a quorum had answered its proposal for longer than that.

**Fix** Listening counts from power-up, from the return of the cables, or from giving up a guess. A proposal itself stands for 625 ms. In a stock election, a proposal that has had a quorum for 2.5 s leaves no rival to wait for.

**Test** `AStockElection.UnderAes67LocksWithinTenSecondsOfPowerUpThroughOneFault`.

**Cost** Such a time is confirmed 2 s sooner, so an older time has less chance to turn up. The best grandmaster still listens afresh if both its own cables blink, and [no backup has listened](bug-aes67-late-grandmaster-held-up-founding.md).
