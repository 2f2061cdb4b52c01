# An island forgets its rival when its leader is sent the show (open)

**Seen.** The east had restarted from a file with other voters, and heard the west one way only, so it was `unlocked`. Control traffic came back, but not to one amplifier. That one said `holdover` within 200 ns for 2.3 s, and played 1.9 ms from the west, unmarked. When the whole trunk heals at once, the same can last 50 ms.

**Found by.** A reviewer of [the fix for such an island](bug-file-island-echoed-in-holdover.md).

**Cause.** By reading: `Poll::count` reports a rival only while the leader itself has only a file. Once it has the show, its claim drops the flag. A follower that still has only the file then trusts its last warrant until that runs out.

**Open.** The case `island-forgets-its-rival`. The leader could keep the flag for as long as a ballot tells of a rival.
