# An island forgot its rival when its leader was sent the show

**Seen.** The east had restarted from a file with other voters, and heard the west one way only, so it was `unlocked`. Control traffic came back, but not to one amplifier. That one said `holdover` within 200 ns for 2.3 s, and played 1.9 ms from the west, unmarked. When the whole trunk healed at once, the same could last 50 ms.

**Found by.** A reviewer of [the fix for such an island](bug-file-island-echoed-in-holdover.md).

**Cause.** Once the leader has the show, the rival's voters are its own, so its claim tells of no rival. A follower then went back to the warrant of the reign before, whose quorum was of the file's voters.

**Fix.** A clock that has heard of a rival stays `unlocked` until a quorum has answered its leader since. Keeping the flag in the leader's claim would not have done, as no ballot tells of a rival by then.

**Test.** `AnIsland.ThatHasHeardOfARivalDoesNotGoBackToItsOldQuorumWhenSomeOfItIsSentTheShow`.

**Cost.** When a rival falls silent, holdover returns a pulse or two later.
