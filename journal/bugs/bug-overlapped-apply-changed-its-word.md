# An acknowledged apply became superseded

**Seen.** Two applies were made in one moment, and both were acknowledged. The store was lost, and a retry of the first was `superseded`
(`swarm --edits --stores --keys --armed --replay 52000012`).

**Cause.** Each version of the show lists the applies that were acknowledged when it was made. The first was still pending then.
The same came of a store that was lost between two applies, if the second came before the first could be proved again.

**Fix.** Each apply leaves a mark at the devices that keep the marks of scenes, but for receivers that still have the file's table,
and its word waits for their disks (`Term::complete`).
A retry that finds no mark is `unavailable` until most of those are heard.

**Test.** `test_overlapping_applies.py`.

**Cost.** One more table on up to five devices for each apply, and a wait for it: about 10 ms, and at most 1 s.
