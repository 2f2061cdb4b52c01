# An unsaved mute ended when its rack restarted

**Seen.** A mute that no store had saved was gone after the rack's restart.

**Found by.** A review.

**Cause.** It was only in the rack's memory. The manual called that a limit.

**Fix.** The rack writes it to its own disk, if its request has not followed within 50 ms. A disk that proves to be an old one loses it again.

**Test.** `Leaderless.AMuteOutlivesItsRacksRestartAndSoDoesItsEnd`.

**Cost.** One more write for such a mute, and one for its end.
