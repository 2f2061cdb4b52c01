# Under AES67, a main grandmaster that came on late kept the plant silent for 14 s

**Seen** Behind transparent switches it got its power 5 s after the rest, or restarted at 7 s. No device had a time until 13.6 or 16 s, though the backup was on throughout.

**Found by.** A reviewer of [the fix for founding under AES67](bug-aes67-founding-starts-over.md).

**Cause** The backup gave way to the better proposal, and only a proposer founds. That one counted its 8.6 s of listening from its own start.

**Fix** A grandmaster that follows a proposal says in its ballot when it has listened for long enough. The proposer then waits only its 625 ms.

**Test** `AStockElection.UnderAes67DoesNotListenAgainForAGrandmasterThatComesOnLate`.

**Cost** One more flag in a ballot. A stock clock that only the late grandmaster can hear has less time to speak, as if that grandmaster had stayed off.
