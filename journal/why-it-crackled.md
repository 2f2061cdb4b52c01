# Why it crackled

**The problem.** The show log had each gap as its receiver saw it: `lost`. A sender's xrun read as loss on both networks, a rack's restart was not there at all,
and the only report needed a shell on every box. What came of it is [set aside](../experiments/report-of-breaks/), with its design and manual, because it still names a wrong cause in about one night in a hundred. The patch applies to `ca88d865`.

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

## The first version

The aim was 500 fresh nights with no gap missing, no cause wrong and nine in ten named. **The first version missed it.**

| `swarm --mixed` | Gaps missing | Causes wrong | Named | Named, without mutes and delays |
|---|---|---|---|---|
| 300 fresh nights from 772002000 | 0 of 22,566, with 6,401 excused as lost with a power cut, a disk or the store | 47, in 17 nights | 3,781 of 4,267 (88.6%) | 2,170 of 2,656 (81.7%) |

Most of the unknown are senders that lost power before they could tell. One rule, on another version of the show, was changed after that sweep,
and a later one, of under 500 nights, had 27 that failed. Their seeds are 772003000 and these:

| Failure | Seeds |
|---|---|
| wrongly "started with another version" | 37, 38, 60, 112, 290, 370, 403, 406 |
| wrongly "sender restarted" | 2, 30, 148, 296, 448 |
| wrongly "both cables lost packets" | 124, 285, 338, 368, 465 |
| other wrong causes | 55, 63, 153, 394, 402 |
| a gap or a restart is missing | 140, 144, 156 |
| `keep`, on labels. **It may not be the report's fault** | 97 |

Of the six finds of [its tester](breaking-the-report.md), the fifth is open, and the fourth is mended only in its wording.

A wrong cause is a wrong answer, so the commit, `4dee23fa`, was reverted.

## The second version

The report is a pure function of the log. So each night's evidence and last log were kept, and a change of a rule was judged on 400 nights in seconds. Only a new observation needed new nights.

The wrong guess was that the rules guessed. Half of the wrong causes came from right rules on missing facts:

| What went wrong | The mend |
|---|---|
| A switch forgot a stream's losses when the stream was left before its next look. "No switch lacked it" then blamed the receiver's cable | It tells them as the stream is left |
| One observation of losses covered 64 groups, and holes from the sender's own start or stall | It is of one group. It counts against a cable only if everything before that cable was whole meanwhile |
| Packets came and were rejected, as from another time. The gap read `lost`, so the cable was blamed | The receiver notes every rejected datagram, and the gap is `unplayable` |
| A new leader took up the log's time from a report that a frozen switch had held for 0.5 s. Dead and living nodes were then 0.5 s apart, in about 1 night in 50 | A quicker report in the leader's first 2 s corrects it |
| A life that was dated by another show time hid a real one | It is put before the life that told of it, and explains nothing |
| A switch's stall began with the oldest frame that its queue had kept | It begins when the switch's turn was due |
| A box that waited for its place was taken to have restarted | A life says since when its box has had power, and no place |
| Which end had the old show was inferred from which had just started | Each device tells its version |
| Links that were down until 1 s before a start meant "off" | Both must go at once, and return at the very moment of a power-up |
| A device that had never heard a beacon saved nothing, since it observed only while it had a controller to report to | It observes from its start |
| After an hour with no controller, a gap was saved every 3 minutes | Every 0.8 s while a gap is open, as the show log's own record is |

With the stricter rules 89.3% were named. Three quarters of the unknown senders had told a store that was then lost.

| To win the share back | Named, on the same 105 nights | |
|---|---|---|
| Each sender signs its disk at its start, so that the next life can show that the last wrote nothing | 89.3% | Built and removed. The swarm loses disks too often, and it cost a write at each start |
| Both links return within 10 ms of a power-up that the log knows | 90.2% | Kept |
| Any sender with both links down is off | 92.3% | A guess, run only as the upper bound |
| **A switch sees the power-up itself:** the neighbour's first PTP Signaling has the sequence number 0 or 1 | 91.3%, on 170 nights | Kept. A port with no link now counts on, so an unplugged node cannot look new |
| Senders keep their history on disk while a controller listens | | Not built: it needs about 14 writes after each change |

On 287 nights that came to 90.4%. Four more rules from facts already there made it 90.9% on 363: a loss's last hole dates itself, a sender's own word that it dropped a stream, a stalled receiver, and the last packets of one silence.

What remains unknown is mostly a sender with live links whose own account went with a store, and packets that a cable made late.

**Storms.** A wide rack in a storm had sent a status report every 50 ms, and its last outputs never got their turn. An observation that is waiting now keeps its place, and only one that is 1 s overdue hurries a report.

## Where it stands

**The second version misses the aim too,** on wrong causes alone. Each sweep is of `swarm --mixed`, with each night run once.

| Nights | Gaps missing | Causes wrong | Named | Named, without mutes and delays |
|---|---|---|---|---|
| 400 from 800000000, with nearly the first version's rules | 18 of 56,051 | 88 | 86.5% | 78.7% |
| 363 of the same, on which the rules were then tuned | 8 of 38,028, in one night | 0 | 90.9% | 85.8% |
| 500 fresh from 810000000 | 1 of 49,537 | 3, in 3 nights | 91.1% | 86.5% |
| 500 fresh from 810001000, after those four nights were mended | 0 of 34,801, with 10,038 excused | 5, in 5 nights | 91.6% | 87.1% |

So a clean run on the nights that rules were tuned on says little. At one night in a hundred, 500 pass by luck about once in a hundred tries, and no third sweep was run.

| Seed | What happened | |
|---|---|---|
| 810000119 | "No show time" was true: the clock had a time 180 ms before the samples had one | the checker is corrected |
| 810000240 | "The sender" was true: its feed had stalled, and it sent the packets late | the checker is corrected |
| 810000294 | A link that went 63 ms after the gap was blamed, under the allowance for sound cards | mended |
| 810000492 | The life before a restart had no date, so the restart was missing | mended |
| 810001092 | A switch that had not been asked was taken to have had the stream. A cable is now blamed for lost packets only on the sender's word | mended after the last sweep |
| 810001062 | A feed's sender told of 134 ms unsent, in a stream that no switch ever got, and its cables were blamed for the rest | **open** |
| 810001088 | In a night with backup sources, a gap of one desk's stream fell in the other desk's fault. The switch's observation spans 6 s with two holes | **open** |
| 810001175 | Late packets read as `early`, so as two times. Some lives of that night are also dated 4.5 s apart | **open** |
| 810001296 | The receiver's two cables were blamed for 76 ms | **open**, not traced |

An independent test on the rig found two more. The last packet of a backlog was blamed on each rack as an overrun, which is mended, but has no test yet.
The checker cannot see that: for an overrun, a missing table and an unlocked mute it takes the node's own word. **Open:** a rack that is frozen during heavy loss is listed with 53 of its 300 ms.

The patch changes the checker's truth in three places, each where it had called a true cause wrong. Nobody else has checked them.
It finds a switch that a file has made anew by the boxes that hang on it. A lack of show time ends with the first sample. And a sender is at fault while its feed's source is frozen.

**What to try next.** Four of the five latest wrong causes rest on a node that did not complain. Have each switch tell which streams it *did* have, and each sender count what it did send.
Or name no cable without a lost link or a matching hole, and measure the share that is left.

**Cost.** In 12 s of `stenholt-light` in the sim, the report's own functions had 0.3% of the samples in a quiet show, and 0.4% in a storm of 326,837 missed packets. That leaves out inlined code and the encoding of messages.
The cost on the installed festival is not measured.

The four faults of the aim are each listed once on installed nodes. That test, the browser's, the takeover's and the backup's passed before the last two mends.
