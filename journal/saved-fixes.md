# Taking the fixes out of work that failed CI

**Problem.** One change held some forty bug fixes, mixed with 96 kHz, discovery by mDNS and speed work, in 640 files. A flaky test failed it, and only its final tree was left.

| Option | Verdict |
|---|---|
| Keep the tree, and take out the features | No. Whatever we missed would stay in unseen, and the packed lists of receivers change what is stored. |
| Begin from `f7a7247f`, and take the fixes hunk by hunk, with their tests | Chosen. What we miss is only left as it was. |

[fresh-nights](fresh-nights.md), [waits](waits.md), [exemptions](exemptions.md), [files-and-programs](files-and-programs.md), [test-review-4](test-review-4.md) and [promise-check-9](promise-check-9.md) were written for that tree.
The rest is [an experiment](../experiments/rates-discovery-and-speed/README.md). These parts of them are not in the product:

| Left out | Why |
|---|---|
| The swarm's crew runs `show keep` for any listed fork, and has a fourth round | Its review called that weaker. So 4067 and 4410011 still fail, and are listed. |
| One judge in Python | It mends nothing. |
| On large segments: the wider slew, stale delay requests, and a controller that reads first | They belong to running 600 devices on one machine. |
| The test with seed 9601007 | It needs 96 kHz. Its fix, that a retried refusal does not wait for a removed receiver, is in. |

**One test was replaced.** `ACourseKeptThroughAPoorLeadersTerm…` asserted states in a night whose losses fall on every third frame of any kind, so any change to control messages gave it another night.
That tree had weakened it to "no bound is exceeded", which passes without its fix. Now that night keeps the weak assertion, and a copy with no controller, no sound and losses on timing alone asserts states again.
We compared builds with and without the fix on 1,499 seeds, and took three in which an amplifier says `holdover` only without it.

**Failing nights.** One expected failure used to stop at the first of 28 nights. Each is now a test of its own, with a digest of what its seed draws and the promise that it breaks.
A saved copy of each night would need the swarm's late copies and rounds of boxes in a scenario, so we pinned the draw.
Of 29 seeds that failed on `f7a7247f` with options combined, 21 passed once these fixes were in. We did not trace them, and any change of timing gives a seed another night, so **that does not show them mended**.
Night 32 passed too, but the same files still fail with seed 63, which took its place.
Seed 8000057 of `--edits --stores --forks` is off the list: it draws a file that moves a cable, so it cannot be played and gives no verdict.
Seed 320002893 passed after the fixes to applies, and left the list untraced.
