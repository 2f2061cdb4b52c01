# `show keep` cut the other side's scenes unasked

**Seen.** The side of a fork that lost had added a stream, and used it only in a scene, an armed recall and as a backup. `show keep` named nothing and
was acknowledged, and the rack cut them.

**Found by.** An independent test.

**Cause.** A forked rack is not attached, so only its status was read, and that lists only what plays. A rack that only the other side's show had, or
that was out of reach, was not judged at all.

**Fix.** A keep that cuts a stream or outputs of a side is refused without consent if any receiver may be on that side. Racks could have listed their
streams in each status, but that would cost every status and leave the absent racks unjudged.

**Test.** `EndedFork.NeedsConsentToDropAStreamThatTheOtherSideMayUseOutOfSight`.

**Cost.** Dropping a stream that nobody used needs `--remove-routes` too. The set-aside file still has no scenes.
