# The eighth review of tests

Model-labelled. It finishes what the [fifth](test-review-5.md), [sixth](test-review-6.md) and [seventh](test-review-7.md) left undone. Its author wrote none of the allowances below.
**Its own changes to tests and to the checker have had no second reader.**

## Two changes that had no review

| Change | Verdict |
|---|---|
| `late-rise` for a moved stream (`8610c330`) | **Right.** A new sender is a new source, so it also forbids an early rise. Planted and caught: 100 ms late beside another stream's move, and 300 ms after its own tail |
| A start within 2 s of a declaration (`2d9150d7`) | **Narrower than before, and still too wide.** Any switch's loss of power and any other clock's start excused the rest of the night. Planted, and passed. Now one and the same clock must restart. 555600150 passes |

## Tests that are strict again

| Test | Now |
|---|---|
| The blue cut | 2.5 s again. The first answer from 0.3 s after the log has the edit must name blue. It is set up again only if rig time shows that the cut ended before the test had looked |
| `live.py` | It asks again only after a wait of 1 s or more, which a stall can explain. A launcher that hangs for 10 s by its own fault is still caught only on the wall clock |
| The probe | It traps `sendmmsg` and `recvfrom` on installed nodes. No send was planted |
| The upgrade trial | 18 patches, all acknowledged at once, and a round with the controller last. Ran both from `f7a7247f`: they hold. Not run from 0.1.0, nor with keys |
| The two cases of IGMP | `test_native_leaves.py`, on the fake clock and the real one, with the old times and limits. With `IgmpReporter` disabled all four fail: by 11 to 20 packets, and by silences of 4,110 and 4,202 ms. Without that defect only the fake clock's were run |
| The large store (R12) | In `make test`: Stenholt, 256 scenes, 440 keys or more, no rack and no standby. Its link is slowed, so the read outlasts the lease on any host. It fails if the lease is not renewed between parts. The limit of 35 s is in its `realtime` twin, which was not run |
| A handover by the API | It is on the fake clock, and no longer skips on a slow host |
| 8000057 | [The rehearsal's fault](bugs/bug-renamed-switch-was-taken-for-new-hardware.md), and mended |

The turning delay's 40 seeds, the lanes' 240 and the floor of 1,000 converted records were back already.

## Allowances

Each has a violation planted just beyond it, in `test_check_edges.py`, `test_check_controllers.py` or `test_check_locks.py`.

| Allowance | The plant | Change |
|---|---|---|
| A recall at a rack with no outputs | **Passed.** The manifest had no `outputs`, so in a night with one show every silent rack had none. [Its narrowing](exemptions.md) had done nothing there | The manifest has them |
| A cut-off voter's start | **Passed** | It starts, and counts towards an outage, when it is first heard |
| A stale ticket's mute | Could not be told apart | `ticket` records. A store must have been lost since that ticket was given out |
| A later `--switched-off` | Could not be told apart | `switched-off` records name the nodes |
| `may_have_reverted` | **Passed** three of four | Only edits of those outputs, recalls at that receiver, and applies that touch that route. Any keep or reset still counts |
| `judge_labels` | **Passed** | The sets are compared both ways |
| `table_named` | **Passed** | In the sim, a table that no step has made breaks `keep` |
| `show-restored` | **Passed** | An apply that is no restore may not keep the mark and add routes |
| A step over several versions, or over a keep and a later apply | **Passed** both | It must also end what its last version replaces |
| `made` | A step that is made twice is caught. **A superseded request that is first taken after a later one passed** | That breaks `ack`, unless the store was lost |
| A flow under a wrong SSRC | Not caught as such | It proves nothing while the two ends surely have other ids, or other card inputs |
| A swap or a delay that finds its outputs silent; a lost mute; an unforeseen stream's first gap; `allow_the_versions_routes`; the choice of a try by its date | Caught. But for the unforeseen stream, we also widened each rule, and saw its plant pass | None |

[Four kinds of bad night](bugs/bug-check-passed-four-bad-nights.md) are now caught, and [the swarm's crew](bugs/bug-no-reply-advised-box-replace.md) reads its replies.
In lockstep, devices now witness arrivals by leg, so `ack` is broken there by a stream that came on one network only.

## What the stricter checker found

| Nights | Failed |
|---|---|
| 300 from 541000004, `--mixed --edits --stores --backups --restores --outputs` | 541000038, 541000047, 541000218, 541000303 |
| 400 from 9400000, `--edits --stores --names --copies --splits` | 9400028 |
| 200 from 9500000, `--edits --stores --forks`; 250 from 542000000, `--voters` | none |

All five fail in the same words under the earlier checker. Those runs came before the rules for a superseded request and for a shared store, and before the second narrowing of declarations.
A run of `--mixed --outputs` from 543000000 had those too. It was cut short after 80 nights or more, of which 543000079 broke `align`.

## Left as it was

- On the wall clock and on installed nodes, `ack` has no witness by leg. No foreign packet is owed, and a native rehearsal judges no lock.
- Nothing is owed while two ends may have other ids for a stream, since silence is what the product promises there.
- `has_lost_its_receipt` stays for as long as KB35 does.
- The promise check exits 3 where it exited 0 on admitted breaches. It still does not judge D150 to D153, which [the tenth check](promise-check-10.md) tried only by hand.
- Most tests still make every device a voter. `make soak` also plays twelve modules with the usual voters. They passed once, in two parts.
- Tests of installed nodes still skip, and say so, on a machine without namespaces.
