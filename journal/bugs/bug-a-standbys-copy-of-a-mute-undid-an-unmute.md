# A stalled standby's copy of a mute undid an unmute

**Seen.** A desk sent an OSC mute to both controllers while the standby stalled. A script unmuted at the leader, and the standby woke and muted again.

**Found by.** An independent test of [dated mutes](../dated-mutes.md).

**Cause.** An OSC mute has another id at each controller, so only its date can stop a copy. The rack did not date an unmute whose age was not exact.

**Fix.** Such an unmute has at least ended the output's last mute. So it now overtakes mutes that were given up to 100 ms after that one, and before its own arrival. Dating it by its arrival alone would let an old retry stop a later mute.

**Test.** `AnUnmuteOfUnknownAgeEndsItsCopyOfAMuteButNoLaterMute`.

**Cost.** None measured. A mute that reached only the stalled standby still acts after an unmute of unknown age.
