# An output that was removed and added again could have its old level

**Seen.** In nights 903000098 and 903000181 the checker expected an old delay on such an output. The product was right about delays, but reading showed the same mistake in its levels.

**Found by.** The swarm.

**Cause.** Changes that lie on top of an open cue are worked out again at each step. Their edits of a removed output ran again once it was back.
So the result depended on whether the cue had been closed.

**Fix.** A version drops those edits, in the table and in the checker's model. **Cost.** None.

**Test.** `NextVersion.AnOutputThatIsRemovedAndAddedAgainIsNewThoughACueIsStillOpen`.
