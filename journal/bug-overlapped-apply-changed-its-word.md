# An acknowledged apply became superseded

**Seen.** Two applies were made in one moment, and both were acknowledged. The store was lost, and a retry of the first was `superseded`
(`swarm --edits --stores --keys --armed --replay 52000012`).

**Cause.** Each version of the show lists the applies that were acknowledged when it was made. The first was still pending then.

**Fix.** Such an apply leaves a mark at the five devices that keep the marks of scenes, and its word waits for their disks (`Term::complete`).
A retry that finds no mark is `unavailable` until most of those are heard.

**Test.** `test_overlapping_applies.py`.

**Cost.** One more table on five devices, and a wait of up to 1 s, for an apply that another has overlapped.
