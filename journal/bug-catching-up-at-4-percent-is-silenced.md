# An honest foreign sender that made up 300 ms at 4% was silenced

**Seen.** It was first heard while it caught up, and was silent for 4 s.

**Found by.** A reviewer of [an earlier fix](bug-foreign-rate-found-late-or-never.md), on real processes.

**Cause.** Any pace from 3.8% to 4.5% fast was taken for 50 kHz.

**Fix.** That rate is timed for 2 s, so it can be timed closely: only 4.12% to 4.21% counts now.

**Test.** `CatchingUp.ASenderThatIsFirstHeardAtNearlyThePaceOf50KilohertzIsNotTakenForIt`.

**Cost.** A 50 kHz sender with much jitter is found later. One that is first heard while it catches up at just that pace sends the very same packets, and is still silenced until it has.
