# An island on a file with other voters echoed the locked half, unmarked

**Seen** The trunk carried nothing from east to west, and the east restarted on empty disks from a file with one voter. It said `holdover` within 200 ns, and played the west's stream 1.9 ms from the west.

**Found by.** A reviewer of the fix for a file's voters.

**Cause** A part that has only files was kept from `locked`, but its bound allowed for no rival, even one that its switches could hear.

**Fix** A clock that has only a file says in its ballot that it hears a leader with a quorum of other voters. Its leader tells the whole part, and those that may not lock then say `unlocked`, with no bound.
Saying that without such news would mark, or mute, an honest first night with a zone off.

**Test** `AnIsland.ThatHasOnlyAFileAndHearsALeaderWithOtherVotersMarksWhatItPlays`.

**Cost** One more flag in a ballot, and one in a claim. No message is longer. If both halves have only files, the one that hears the other is unlocked, even if its file is the right one.
An island that hears no PTP from the rest still says `holdover`: see `island-from-another-file`.
