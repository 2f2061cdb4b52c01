# A sender that missed a jump of show time stops or moves the others' files

**Seen.** One deck was off while show time jumped back 37 s. The other restarted, and played on from its saved place. The first started within 4 s of that, and both fell silent. After a jump forward, both skip by the jump.

**Found by.** An independent test of [the last fix](bug-playback-forgets-a-jump.md).

**Cause.** Among senders of one age, `best_placed()` prefers one whose command has lapsed, and then the one that has moved least.

**Fix.** None: it is open. Two were considered and not built: to prefer the sender that knows of a jump, and to save each sender's age with its place. With either, a sender that saw a jump and then missed a cold start would outrank those whose command had rightly lapsed, and they would all play it again. That is worse than silence. The report must first say which knowledge is the later.

**Test.** `tests/bugs/deck-that-missed-a-jump-stops-the-others`, which is expected to fail.
