# Why it crackled

**The problem.** The show log had each gap as its receiver saw it: `lost`. A sender's xrun read as loss on both networks, a rack's restart was not there at all,
and the only report needed a shell on every box. What came of it is [set aside](../experiments/report-of-breaks/), with its design and manual, because it still names wrong causes.

## Who can say where a packet was lost

| Option | |
|---|---|
| Reuse the alarms | They are made for faults that last: a break takes 0.7 to 1.6 s to show, and they need the controller to hear both sides at the time. Kept only as a second witness, behind other makers' switches |
| PTP's word on each link | Six in ten of the swarm's link faults touch only timing, and a desk's touch only audio. It would name cables that lost no sound. Not built |
| Frame counts at both ends of a link | Two counters read at different instants hide a small loss, and markers in the stream overtake it in the queues. Not built |
| **Each switch watches the RTP sequence of the streams that it was asked for** | Chosen. One comparison and two stores for each frame, in the entry that it has looked up already |

One observation for each stream at each switch would be thousands for one trunk, so they go as masks of 64 groups.

## Where causes are worked out

The first plan was to name the cause as each gap came. But the witness is often behind the fault, and is heard seconds or hours later.
So the store has only observations, and the report is a pure function of them. A restart, a takeover and a restore then need no logic of their own.

The show log's incidents were not reused as the carrier. A device forgets one when the controller has it in memory, switches send none, and they have no
statement of completeness, without which "the sender did not complain" proves nothing. Observations ride in the status reports, so a healthy plant sends no more datagrams,
and earlier builds skip the field.

**Margins** come from the worst that each route already reports for each second. A count for each packet would cost the media turn, and a crew chooses its latency by the worst packet anyway.

## What the swarm showed to be wrong

The first sweep had a wrong or missing entry in 27 of its first 65 nights.

| Wrong guess | What is so |
|---|---|
| A sender that is not sending a stream just after its start has restarted | It may run another version of the show. Only a lack of show time counts as starting |
| A sender that was last heard before a gap, and started after it, was off | Its cables may have been cut first. Now its neighbours' links must say so, where there are any to ask |
| A switch that wants a stream and lacks it is below the fault | A switch asks every trunk, so the one above may be the only asker. The observation names a lone asker |
| If no switch lacked it, the receiver's cable lost it | Not in the first 20 ms of a route or of a version of the show, nor if packets came that could not be played |
| A renumbering at the end of a gap shows that the clock caused it | Only if packets came. A cut ends with one too |
| One clock dates the log | After a blackout a leader may begin among new lives only. Each life carries a timeline, and two are joined when a survivor is heard |
| A gap's stream is the one that its output has now | The last gaps of a stream's old form come after the patch |

## Where it stands

The aim was 500 fresh nights with no gap missing, no cause wrong and nine in ten named. **It is not met.**

| `swarm --mixed` | Gaps missing | Causes wrong | Named | Named, without mutes and delays |
|---|---|---|---|---|
| 300 fresh nights from 772002000 | 0 of 22,566, with 6,401 excused as lost with a power cut, a disk or the store | 47, in 17 nights | 3,781 of 4,267 (88.6%) | 2,170 of 2,656 (81.7%) |

Most of the unknown are senders that lost power before they could tell. One rule, on another version of the show, was changed after that sweep,
and a later one, of under 500 nights, had 27 that failed. None is traced. Their seeds are 772003000 and these:

| Failure | Seeds |
|---|---|
| wrongly "started with another version" | 37, 38, 60, 112, 290, 370, 403, 406 |
| wrongly "sender restarted" | 2, 30, 148, 296, 448 |
| wrongly "both cables lost packets" | 124, 285, 338, 368, 465 |
| other wrong causes | 55, 63, 153, 394, 402 |
| a gap or a restart is missing | 140, 144, 156 |
| `keep`, on labels. **It may not be the report's fault** | 97 |

Of the six finds of [its tester](breaking-the-report.md), the fifth is open, and the fourth is mended only in its wording.
The checker was not eased for them, so such nights fail on the promise `gaps`.

Not measured: the cost at 600 devices, and nights with feeds.

A wrong cause is a wrong answer, so the commit, `4dee23fa`, was reverted. Each rule that these nights break must be mended, or say `unknown`, before it returns.
