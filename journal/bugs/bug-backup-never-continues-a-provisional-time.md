# A backup behind a long delay never continued a provisional time

**Seen.** Night 581001942, which had been put down to a limit. With no quorum, a switch led for as long as the delay lasted.

**Found by.** The swarm.

**Cause.** A grandmaster does not lead with a time that may be over 1 ms out, until its clock is set. That takes as long as to slew the error away. But a provisional time sets no clock.

**Fix.** It leads with a provisional time after the same wait. It still needs to know the rate.

**Test.** `TheSwarmFound.ABackupBehindALongDelayContinuesAProvisionalTime`.

**Cost.** If the delay is one way and then ends, the plant moves by half of it, as it does with a confirmed time.
