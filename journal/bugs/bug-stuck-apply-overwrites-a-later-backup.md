# An apply that waited for its keepers overwrites a later backup source

**Seen.** A file wrote down the crew's backup source. While its apply waited, the crew chose another, which was acknowledged. The apply then put the first one back.

**Found by.** An independent test of [the fix for stuck applies](bug-stuck-apply-blocks-a-racks-patches.md).

**Cause.** A rack never asks whether the crew's backup came later than the file's. If the apply also added a route there, the edit used to wait, and that fix let it through.

**Fix.** Such an edit waits again. If the apply adds no route at that rack, the bug is older and stays open, for lack of time. A rack would have to date each backup source, as it does routes and delays.

**Cost.** That edit is `unavailable` until the apply commits.

**Test.** `ALaterBackup.*`. What is open: `tests/bugs/stuck-apply-overwrites-a-later-backup`.

**Later.** [Mended](../replace-only-what-was-seen.md), and its case became an ordinary test.
