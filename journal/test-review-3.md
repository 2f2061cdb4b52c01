# Review of the tests that changed from `5d373a7a` to `51e916cc`

The verdicts are model-labelled, by a reader who wrote none of the changes. **A verdict rests on reading only, unless it says "Run".** The runs were at `5e753335`.
No fault was planted under a loosened rule. The new judges of levels, labels and selected sources, and `show_versions.cpp`, were not read whole.

## What was hidden

**Seed 116** of `--edits --stores --splits --armed` passed only because the swarm stopped drawing three of its events. Run: with them it fails just as before, with or without the crew's round.
Before the show is founded, a standby starts with another show's file, and founds that in the shared store. Locked boxes follow it and lose their lock for 3 s.
No controller leads again, so no request is acknowledged, and two boxes never lock again. 29,625 packets are missed, against 2,539 in the night that replaced it.

The generator did mean to avoid such nights, as no event can empty a shared store. But the system was not mended, and nothing as strict took the night's place.
It is back, file for file, as `tests/bugs/another-show-takes-an-empty-store`. That case passes on the night without the three events. `corvane check` calls no promise broken in it, so the case counts acknowledgements.

It has since been mended, and is `tests/cases/standby-of-another-show`. Only a box that a controller had answered could stop a founding. Now most boxes' files can too: 15 requests are acknowledged, and 4,776 packets missed.
One box's file must not be enough, or one wrong box would stop a first night. Boxes with no file cannot tell, and count for the controller.

**A limit had left the documents** with `request-stays-pending`: some requests end only when the crew acts. It is now in `docs/routes.md`, and in L27.

## The crew's round: justified

It changes the workload, and its extra apply could wake a controller that had stalled. So we ran a swarm without it.

| Nights | Fail with the round | Without |
|---|---:|---:|
| The 26 of `request-stays-pending` | 0 | 3 |
| 400 from 9400000, `--edits --stores --names --copies --splits` | 0 | 6 |
| 200 from 9500000, `--edits --stores --forks` | 0 | 5 |

In the last two rows, only the nights that failed without it were run with it. All 14 only leave requests pending. Judged by the first in each night, `pending` is true:
11 wait for a node with no powered box, one for a stream while such a node exists, one for the end of a fork, and one for its armed sample. None looks like a stalled controller.

So about one such night in 55 needs the crew, and the counts of failures cannot be compared with earlier ones.
The other 23 old seeds pass without the round. Whether each was mended or now takes another course was not traced. That includes the removed box whose key has been retired.
The round does not read the reply. It knows which boxes have power, and acts also where the reply says only "it cannot be reached". So it does not test the advice.

Run: of the 29 seeds that `rare-nights-lose-sound-or-lock` listed, the 25 that were dropped pass, and the four that fail are still listed.

## The checker

| Rule | Verdict |
|---|---|
| An apply that gave way; a misread file; a box in another show; the audit's L49 | Stricter. That the other show's excuse ends with the route is as strict |
| Which try a table took | Justified. It chooses among tries that were sent, and the sound must still match that one |
| An outcome may change after a double loss that began before it | Justified by L23. Too wide, as the older rule is: a loss at any device excuses any request |
| Edits that no leader could date may follow a cue | Justified by a limit in `docs/routes.md`. It needs a whole term with no device heard |
| A reset ends scenes; a table takes any version that its box's includes | Justified. The version must have been led |
| A retry that leaves a receiver out, after a double loss | Justified by L20 |
| An apply need not wait to remove a route that the store lost | Justified. It needs a store that is behind, and a file that drops nothing there |
| A version waits in the mailbox after a takeover | Justified. It is bounded, and needs another request open there |
| A box with a new uid waits for time again | Justified. The deadline still holds |
| A swap or a delay may find its outputs silent | Justified, but too wide: it is not confined to armed ones |
| A revert is superseded by a new failover | Justified, but too wide: any route of that receiver will do |
| A cued `backup` edit may be superseded | **Weak.** It asks for no cause, so a needless `superseded` would pass. The sound is still judged |
| Either source proves an `ack`; a backup that stood by has not sounded | Justified. Routes with one source are judged as before |
| The other source does not owe packets that are counted twice | Justified. Run: in seed 71 the output's blocks follow each other without a missing sample |
| A setting is superseded; a forgotten mute lapses; a retry's outputs; a restore's quieter level | Justified. Only requests with settings are touched. The mute's lapse was judged from its description and its bound of 4 s |
| A restore's first step is not counted as pending | Justified. The swarm still fails if the client's request gets no answer. Elsewhere `requests_pending` can miss a restore that is stuck there |
| An edit of all outputs' backups survives a cut; a recall owes nothing where no route is before or after | Justified |
| An early failover, where latencies differ | Justified. The first source must really have come 20 ms late |
| No report is owed for a freeze that lasts until the power cut | Justified. The node has no turn |
| A stream that a bridge drops while IGMP is cut | Justified: no receiver can prevent it, and it is documented. It also stops owing about 5 ms after a silent cut. The gap must still be reported |
| A file with the first file's streams and routes means the same | Justified. `docs/live-show.md` says so |

Run: with the rules for swaps and reverts narrowed, `ack` held in 240 nights with two of `--backups`, `--ranges` and `--armed`. So their width hid nothing there. They were left as they are.

## The tests

| Change | Verdict |
|---|---|
| A foreign sender's catch-up, from 150 to 50 ms | **Looser, and justified.** The old run looks like a wrong rate, and silence is safe in both. It is kept, and may now lose 3.2 s of 6. The changelog says so |
| A sender that is always early must announce itself | Justified by the same rule, and in the changelog |
| A sender without tags is silent | Justified likewise. With keys, no order of upgrade spares two devices that send to each other: `docs/manual/upgrades.md` now says so |
| Four alarms for forgeries; the largest packets; every open bug is strict | Stricter. The largest packets lose source tags, but must have packet tags |
| Where a card's outage starts | As strict. A new test holds it to one sample |
| The look-alikes that became limits | [Checked already](look-alikes.md#checked). The two that were refused are in `tests/bugs` again |
| A device keeps its packet rings | As strict: two rings, and no packet socket replaced |
| A lane calls `sendmmsg` | **Weaker.** The probe does not trap that call, so it no longer sees a lane's sends. The sockets are non-blocking today |
| The rig's wake table and its vigil | As strict. The removed tests were of removed code |
| The sheet fuzzer's absent labels; spares after a restore; the API's tour | Justified |
