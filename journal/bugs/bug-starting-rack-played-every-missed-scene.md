# A rack that started with the controller played every scene that it had missed

**Seen.** A rack was off for 17 recalls and a gain of -40 dB. After a power cycle of the plant it played each scene for 200 ms, at full level.

**Found by.** An independent test of the core.

**Cause.** A new leader gave each inherited scene a new sample, so that those who had missed it would switch together. The rack also took its table for current
at the leader's first message, though the scenes were still held back. A backlog of several messages was heard in the same way, for some milliseconds each.

**Fix.** A missed scene keeps its sample if a receiver has more changes waiting, or if none of its receivers has begun to play.
`Ops.has_more` tells a starting rack that it has not caught up. Older racks pass over that field.

**Cost.** Two running racks that have both missed several changes catch up each by itself, some milliseconds apart. The reply names them as late.

**A wrong turn.** At first a rack waited for any inherited scene. That held it through the leader's roll call, for over a second, even while it played its file's routes (550005131).
Now a scene that somebody was armed for skips the roll call, and a rack waits for no other unless all its receivers are heard, nor for over 200 ms. So it may still sound a scene that only absent racks share.

**Test.** `CatchingUp.*`.
