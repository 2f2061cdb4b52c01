# A delayed unmute lifted a later mute after a power cut

**Seen.** A laptop was still retrying an unmute when the plant came back. It was acknowledged over a mute that the crew had given after it.

**Found by.** An independent test.

**Cause.** An [earlier leader's mute](bug-old-unmute-lifted-a-later-mute.md) is dated by show time. A controller that no device had told the time yet took every such mute for the older.

**Fix.** The unmute is `unavailable` until the time is known, and is judged at its next try. That holds only if it was given before this leader began, and would lift an earlier leader's mute. To supersede it would have been a wrong answer for an unmute that was typed while the controller started.

**Test.** `AnUnmuteAtPowerUp.*`.

**Cost.** Such an unmute is not queued while no device has show time. A new one is.
