# A mute waited two seconds for a dead leader

**Seen.** Just after the leader died, the standby answered each mute with 307 and sent nothing. An OSC desk's mute was lost for good.

**Found by.** An independent test.

**Cause.** A standby sent mutes only if etcd named no leader, and a dead leader's key lasts for its lease.

**Fix.** A standby sends every mute at once, and then redirects. [Dates](../dated-mutes.md) keep its copy from undoing an unmute.

**Test.** `test_a_standby_passes_a_mute_on_while_the_store_still_names_a_leader`, and `MuteOrder`.

**Cost.** A mute that is sent to a standby acts even if its client does not follow the redirection.
