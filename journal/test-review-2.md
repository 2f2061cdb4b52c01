# Review of the tests that changed with the new control plane

The verdicts are model-labelled, by a reader who wrote none of the code. Each test's body at `c984229` was compared with its
body at `1f4b41e7`, and what changed from then until the merge. Tests of timing and of foreign streams had other readers.
The checker's new model was not read line by line: its rules in `docs/promises.md` were, and six of its later commits.

## What had been lost

| Test | What it hid | Now |
|---|---|---|
| `AnApplyThatDropsARouteAwaitsTheProof...`, removed | An apply was acknowledged while the route that it dropped sounded on, under a waiting swap. The checker does not see this | Mended: the apply proves the swap, as in 0.1.0. `AnApplyThatDropsARouteAwaitsTheSwap...` |
| `AnApplyThatOutlivesTwoStoresUndoesNeither...`, inverted | A pending apply replaces a later patch without consent. The order is lawful, but 0.1.0 kept the patch, and the design lists no such change | **Refused.** Its assertion is back, and [the cause is mended](show-register.md#a-pending-apply-and-a-later-patch) |
| None; a limit in `docs/live-show.md` | An apply that moves `card_inputs` keeps the SSRC, so an earlier file plays the old microphone. The design says that the SSRC follows the inputs | Mended after this review. A new SSRC costs 3 ms, which the checker allows |
| `AFileThatTheLaboratoryMisreads...`, made to expect `held` | It no longer showed that the checker's one excuse for wrong content ends | Restored, with planted content. It passes |
| `AnApplyDropsARouteOnlyAfter...`, `ASaveThatDoesNotFit...`, `ARequestThatAReceiptShows...`, removed | Nothing | Each has a new test, which passes |

`ARecoveredApply.*` has plant tests for a later cue or edit under one lost store. Its remaining case is the second row.
Ordering that apply by show time was considered, and not built: after time has gone back, applies would patch nothing.

## Accepted

| Tests | Why |
|---|---|
| A reported silence for an edited file; keepers; `show keep`; tickets; `unavailable` for forgotten entries | Each is a listed change |
| `AnUpgrade.*`, `FromAnEarlierBuild...` and the like | They served builds before 0.1.0 |
| The seven applies that "give way" | No apply acts before it commits. But blanket consent now counts on the plant's version when a retry runs there, so two nights had to change |
| Two NMOS delays, and the fixtures that reset delays | A delay belongs to its output. `docs/nmos.md` still had the old rule, and the changelog had no upgrade step. Both are mended |
| `test_jack.py`, a box with an edited file | Its file cannot tell the input, and the receiver refuses the stream. It now nearly repeats the test before it |
| `Trunk.AnEmergencyDoesNotWait...`, removed | It contradicts an open bug's test, and the changelog has the change |
| `test_two_times.py`, `>=` for `>` | Only the check that the night has its case is looser. No test now has a gap reported after a move |
| The codec, keys, recovery, telemetry and `RouteSwarm` | Ported with the same faults and oracles, or stricter |
| The swarm | Stricter on unanswered requests. Its nights with stores end with `show keep`, so only the checker can see a needless fork |
| `promises.gear upgrade` | Looser, as D72 is narrower. It lets the waiting patches end with any outcome |
| The checker's allowances for forks, other ids, founding and boxes without keys | Each follows a listed change |

## Wider than they need be

- Wrong content is excused for 250 ms either side of a receiver's leaving a misread file. `docs/promises.md` does not say so.
- A box that another show has taken in may play any route, and not only that show's.

## Tried on real processes

Each ran once, in namespaces or in lockstep. All but two gave what the documents say.

| Tried | Found |
|---|---|
| `show keep` on a real fork: by default, for each side, and after the store was lost again | Without consent it blamed keepers that were on, and named no remedy. Mended, with a test in `test_show_reset.py` |
| `show reset`: with a rack off, an armed change, a spare, a fork, and a lost store after it | The log calls it "apply a show file". Not mended |
| Stores and disks that 0.1.0 wrote: whole, with no store, with no racks' disks, and with a rename and a spare | Routes, delays, scenes, armed changes and retries were kept |
| One, two and three keepers with no disk; a spare with most keepers off | Nothing |

The move of `card_inputs` was shown by its SSRCs, and not on a sound card.

## A second reader, on the later changes

These verdicts are model-labelled too, by another reader who wrote none of the code. They come from the diffs alone: no test was run.

| Change | Verdict |
|---|---|
| The allocation probe in the rig | **Looser, accepted.** The receiver's control side may allocate, as when it leaves a group. Nothing under the player's or the engine's `run`, or under a packet's arrival at the player, may. `MediaEngine::begin_turn` is not on that list, and relies on having no caller in control |
| The probe of an installed device | **Stricter** for the main thread: no allocation, and no socket opened. It does not watch the second lane |
| The lanes' judge, after seed 236 | **As strict.** Every sample that is due must be right or reported, and every other must be unwritten, so the correction forbids sound where it excuses silence. Seed 236 is outside the 100 that run by default |
| `Mirror.NoEpochThatABoxClaims...` for S12 | **Weaker by itself**: it checks only the arithmetic. `Keys.OneDevicesEpoch...` still patches another rack after a restart and a lost store, so together they are as strict for tables |
| The same fault in the show's register | **It had no test, and had half returned.** The register ignored any epoch from 2^62, so an empty store could never outbid keepers that had been led there. Mended in `cf0cd443`, with `TheRegister.*` |
| The checker: a repeated outcome excuses an early switch, or an old name | **Was too wide**: an earlier `unavailable` or `refused` counted. Since `cf0cd443` only an outcome that acted does |
| The checker: an acknowledged step that a receiver lacks | **Looser, accepted**: only after both copies of its table were lost |
| The checker: 1 s more to begin, while a version waits behind cues | **Looser.** It is bounded and listed, but it excuses a real silence |
| The checker: one step that takes in several versions | **Looser.** Only the outputs that it silences must have ended their old routes |
| The checker: cues armed out of turn, widths that follow a stream, forgotten tries, misread packets dated by stamp | **As strict.** They change what is expected, and something exact still is |
| The checker: a stream arrives while any of its flows does | **Slightly looser**, as a flow under a wrong SSRC counts |
| `test_two_times.py`, an ended route's gaps | **As strict as in 0.1.0** on the checker's rule. The late reports are now forged, so it does not show that the product makes one |
| `test_failover.py`, the paused old leader | **Stricter** on the old write, which etcd must refuse and no revision may hold. Looser only on who leads after a lease has lapsed. The faults and their timing are the same |
| The checker: nothing is owed while two ends have different card inputs | **Looser, accepted.** It lasts only while their versions differ, and follows from the new SSRC |
| The checker: a box says that an apply gave way | **Looser.** It is bounded to requests that had not ended, but does not look at consent. So it sees neither a box that gives way needlessly nor one that fails to. Only `AnApplyThatOutlivesTwoStores.*` guard that |
