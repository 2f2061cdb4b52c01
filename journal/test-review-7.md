# The seventh review of changed tests

Model-labelled, by a reader who wrote none of the changes. It covers `tests` and `lab/checker` from c2322106 to 8067f997; `tools` did not change.
A verdict is by reading unless it says what ran. The tests that this review added, and its change to the checker, have had no second reader.

## The checker

| Rule | Verdict |
|---|---|
| No lock is owed through an unaccepted delay both ways | Rightly changed. Planted and caught (test_check_locks.py): beside it, on the other leg, after it, and once accepted. A little wide: the product stays locked under 260 and 300 ns, and that is no longer owed. |
| None is owed before a controller has run | Rightly changed. Planted and caught: 13 s after the controller comes, and on the second night. |
| A voter's start in an outage ends a declaration in any part | **Wider than its reason.** Planted and caught: such a start with no outage, and an outage in which only a non-voter starts. But the start of a voter that is cut off from everything excuses the rest of the night, where the product locked again in 1.6 s. Not narrowed. |
| So does a start within 2 s of the order | **Was too wide, and is narrowed.** Switching on a voter that the order had left out excused the rest of the night. Now a voter, grandmaster or switch must have lost power since the order. Planted; 555600150 and 150 `--voters` nights pass. |
| `late-rise` | Rightly changed: it only allows the quieter level. Planted and caught, 100 ms late (test_check_rises.py): with no change, after a tail has ended, and behind another output's tail. Its exact edges, and its 3 s where nodes can stall, have no test. |
| `lost-table`, and no backup owed without a table | Rightly changed, and planted by its authors. It allows silence and does not demand it: `ARackWithNoController.*` does. It would also excuse `no-table` on a first night, which those tests forbid. |
| `is_added_again`; an early mute counts from the last lost disk | Laxer, for sound reasons. Planted nearby and caught (test_check_lost_copies.py). |
| A mute with a stale ticket owes no haste | **Wider than its reason:** the evidence does not say whose ticket it was, so it covers any ticketed mute that is answered `superseded`, with no receiver settled, after any lost store. Planted and caught: a slow acknowledged mute after a lost store. |
| A later `--switched-off` ends an earlier apply's wait | **Wider than its reason:** the evidence does not say which nodes were named. A node in touch is still held to the version. No plant. |
| `has_lost_its_receipt` | **Less strict.** It lets a refused request run once both copies are lost. That is KB35, which is not shown to be unmendable (below). Planted by its author. |
| An unforeseen stream owes no gap report as it starts | Less strict, for want of a witness. No plant. |
| `made`, `allow_the_versions_routes`, the choice of a try by its date | Laxer, and plausible. The last trusts the box's own date, but only to choose among real tries. No plants. |
| `cut_replaced_backups`, a removed output's level, `misread-file` | Rightly changed. Their authors planted near them, not at their edges. |
| `late-first-source` deleted; tails are judged; `later_than` | Stricter. |
| The model's delays, narrowed backups and removed outputs | Rightly changed: it still predicts one table. It restates the product's rules, so it cannot judge them. |

## A lock under 2 ms on every link of the towers (K20)

Ran: the old case passes at c2322106 and fails now, only since not all are locked at the end. That lock can be false, as the two turning delays showed, so the change is right.
It does narrow `status`, which had counted a delay both ways as sound if it was measured as it grew.

Its named successor, `ADelayBothWays.ThatRampsInOnEveryLinkOfALongChainLeavesItInStepAndLockedOnceItEnds`, has no sound, and asks for a lock only after the delay.
So test_limits.py now plays K20's own night with an `accept-cable`: `test_that_plant_plays_through_the_delay_and_locks_under_it_once_it_is_accepted`.

**That found an open bug.** The far clocks lock within 3 s of the acceptance, and then fall into `holdover` now and then, with bounds at about 500 ns. That breaks `status`.
It did so in 6 nights of 12 (three seeds, four shapes), and in 10 of 12 at c2322106. Nothing else broke. So K20's demand for a lasting lock is an expected failure, `test_and_keeps_that_lock`.

## Other tests

| Change | Verdict |
|---|---|
| test_strangers.py was written over by a new file of that name | **Eight tests were lost, and no account said so:** two of recordings, etcd's sockets, tokens under redirection, tickets, and three of redirections. They are back unchanged as test_diversions.py. Ran: they pass. |
| `ADelayBothWays.KeepsTheLockOnOneNetwork*` and `.OnEveryLinkKeepsTheLockFor25*` deleted | **Less strict:** their 80 nights also held `time`, and 40 held true bounds. Back under new names. Ran: they pass. |
| Five `AFirstNight.WithNoController*` | Four are rightly changed or gone with their mechanism. **The one in which a switch and then the leader fail had no successor.** It is back as a second night. Ran: passes. |
| `ASuddenDelay.BothWaysOnBothLegs*` | Rightly changed, with more assertions. Its locked row went from 300 to 150 ns; whether it had to was not tried. |
| The other delay tests, and the two on a declaration's restart | Rightly changed. `TheSwarmFound.ADelayBothWays*` was only renamed, but asks less under the new rule. |
| The two cases of a turning delay | Now plain tests, on 20 seeds and on 1 and 4, where each had 40. |
| Blank receivers expect `no-table` (show_edits_test.cpp, test_kept_disks.py) | Rightly changed. Their checks of echo and of played latency are empty where the rack is silent; the adopted latency is asserted. |
| Two `Changeover.*`, one in test_changeover.py, two `ADeviceWhoseFileHas*` | The same assertions. The first three now empty every device's disk, so they rest on what is left of KB3. |
| Three other cases of tests/bugs; the tests that left test_known_issues.py; `HalfDone.*`; the import whose controller dies | As strict or stricter. The MP3 of constant rate is a row in test_sound_files.py. |
| The lone controller's listing; the seek after time went back; the node with no key | Rightly changed. |
| test_deploy.py, test_store.py, test_small_gig.py, the C helpers, the control model, an alarm's title | As strict. All tests run with `CORVANE_INSECURE`, but for those that take `safe_defaults`. |
| The new test of a latency learnt from a neighbour is disabled | It has a case and a known issue. |
| The large store (R12) | test_large_store.py is **not** as strict: it is a soak test, has a standby and running racks, and allows 120 s for 35. `Etcd.ALargeStoreIsReadInParts*` guards the cause. Ran: the old case passes with only `?unconfirmed=true` added to its set-up (256 scenes, 493 keys). |

## The arguments that no fix is possible

An argument holds only if no answer is safe in both runs, or the safe one is already given. A cost in availability does not count.

| Bug | Verdict |
|---|---|
| KB5, KB33 | **Holds.** A fork in both runs would break `keep`, which wants recovery from one copy. |
| KB6, both copies of a table | **Holds.** |
| KB6, an apply that only boxes that are off have | **Does not hold.** A copy survives, and waiting for every box or the crew's word is safe in both. |
| KB25 | **Does not hold.** Demanding a ticket is safe in both. |
| KB35 | **In part.** The old outcome cannot be known. But a demanded ticket would stop the second run. It holds for a removed receiver. |
| KB26 | **Not impossible:** the edit could be refused, and the apply could give way. It does show that either order is lawful, since the requests overlapped. |
| KB46 | **Holds** for `unavailable` and a lost store. Not for a controller that dies before its commit: `pending` could wait for that. Nothing confirmed is lost. |
| KB3 | **Does not hold,** as it says: silence is safe in both. |
| KB16 | **Holds** where no witness is on. Where neighbours are, they could keep each mute. |
| KB19 | **Holds** for a receiver that starts afterwards. One that heard the step could mark it. A move slightly ahead is not argued. |
| KB20 | **Does not hold.** A mark is safe in both. The open bug is also wider than the row: it includes a rack that hears its neighbours. |
| KB32 | **Holds** for the scene. The late `playback` or `record` is not argued. |
| KB40 | **Holds** for some last moment, not for 11 ms. |
| KB74, KB83 | **Holds** while joins are lost, given switches that snoop. The wait after a power-up, and the lengths, are not argued. |
| KB85 | **Holds:** the safe answer is given. Nothing shows that it needs 3.2 s. |
| KB86 | **Does not hold.** It names a fix that was not built. |
| KB23 | **Does not hold,** with or without `kernel` stamps. A bound that covers the length is safe in both, and costs only locks. This is a false lock, and no fix was tried. |
| KB21 | **Does not hold.** Drift cannot be helped, but silence is possible. It is a choice of default. |
| KB22 | No impossibility is claimed. One attempt failed. |
| KB82 | A choice: the order could be refused. |
| KB75, KB77, KB79 | **Hold:** the safe answer is given. |
| KB76 | **Holds** for other makers' switches under that profile, and for `grace`. For two edges it only shows that ptp4l is slower. |
| KB81 | **Holds** while a device is off. Not behind transparent switches, where it names an untried fix. |

## Not read

- New test files, and hunks that only add lines to old ones, but for those named above. Removed tests were found by comparing all names.
- The product's changes. The arguments were judged as written, and none of their pairs was run.
- deployment.py and swarm/options.hpp, to which helpers moved.
- The 22 seeds that left seeds.txt were not replayed. Some may pass by chance: 340009630 is among them, and look-alikes.md calls it open.
