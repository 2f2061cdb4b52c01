# An honest foreign sender that made up 300 ms at 4% was silenced

**Seen.** It was first heard while it caught up, and was silent for 4 s.

**Found by.** A reviewer of [an earlier fix](bug-foreign-rate-found-late-or-never.md), on real processes.

**Cause.** Any pace from 3.8% to 4.5% fast was taken for 50 kHz.

**Fix.** That part of the earlier fix is undone: 50 kHz is no usual rate. Counting only 4.12% to 4.21% was tried first. It held on a fake clock, but on a busy machine the sender at 4% still lost nearly 5 s in one run of two.

**Test.** `CatchingUp.ASenderThatIsFirstHeardAtThePaceOf50KilohertzIsNotTakenForIt`.

**Cost, and open** (`fifty-kilohertz-sounds-for-two-minutes`). A sender at 50 kHz sounds flat until it has gained 5 s, where that was 2 s of sound. Until then it sends the very packets of one that is catching up, and hardly any gear has that rate.
