# Edits of `voter`, `voters`, `id`, `group` and a rehearsal's `wav` were acknowledged and ignored

**Seen.** An apply that changed one of these keys was acknowledged, and the plant went on as before.

**Cause.** `revise()` copied the running votes, uids and groups over the file's without comparing them. A rehearsal's stand-ins know
what a stream carries by its SSRC, which a new `wav` does not change.

**Fix.** Each is refused, with what to write instead. A key that the file leaves out is no edit. `corvane show apply` used to send
`voter` on every clock, and now sends only what the file's author wrote.

**Open.** Three edits are still accepted and ignored: a `voter = true` in an apply that adds a grandmaster, since refusing it would keep
the backup out (T12); a listing whose `voter` lines are just what one of the two rules chooses; and a `wav` in a rehearsal that has no boundary switch.

**Test.** `ShowFile/EveryKey` (the last six keys), `AnApply.ThatGivesAStreamAnotherWavIsRefusedInARehearsal`, `Voters.CannotBeAddedByAnEdit`.

**Cost.** The stored show has a new field, `voters_in_file`. A stream with a written `group` that is removed cannot come back with that group.
