# A mute that was refused for its id stayed in force

**Seen.** With a standby, a mute under an id that had been used before was refused, and its output stayed silent.

**Found by.** An independent test of [dated mutes](../dated-mutes.md).

**Cause.** The standby passed it on. The leader did not log a refusal that every rack would repeat, so it took the held mute for an orphan and saved it.

**Fix.** The refusal of a mute is always logged, and that lifts the held mute. We chose not to have the rack ignore it: with no leader, that would drop a mute that its client was told is being sent.

**Test.** `AMuteThatIsRefusedForItsIdDoesNotStay`.

**Cost.** The output dips until the refusal has run, and the refusal needs the store.
