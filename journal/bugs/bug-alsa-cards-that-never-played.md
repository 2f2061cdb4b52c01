# Several kinds of ALSA card never played

**Seen.** One whose playback ran a millisecond behind its capture, a plug-in with only playback, one whose capture was busy, and one with only FLOAT_LE or S24_3BE.

**Found by.** An independent test of sound cards.

**Cause.** We wrote a period without waiting for room, took only `ENOENT` for a missing direction, and knew four formats. Our own model of a card had none of these ways.

**Fix.** A write waits for room. A card runs with the direction that opens, and restarts when another that the show needs can be opened. Both formats are converted.

**Cost.** One query of the buffer in each period. That restart is a gap of half a second.

**Test.** `test_alsa.py`: three more cards in its first test, the plug-in, and the busy capture.
