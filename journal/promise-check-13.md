# Promise check 13

Model-labelled. An independent record of clients and sound on the new ways of running: the installed nodes on `corvane switch`, and deployed machines joined by trunks.
**It found three wrong answers, all older than those ways of running, and they are mended.** The host's load was 100 to 400 on 32 cores, so the latencies were 100 to 400 ms.

| Code | Run | Clean within the limits | The others |
|---|---|---|---|
| Builds up to `3076bc7c` | 54 nights on installed nodes, with 18,167 requests and 952 faults | 40 | The three wrong answers, five faults of the laboratory, and six more that are traced below |
| `d8e576d4` | 12 such nights, and 3 in lockstep | 14 | An apply gave way, as documented |
| `c1e5949e` | 5 such nights | 5 | |
| Before and at `d8e576d4` | 4 nights of the outside audit on installed nodes, with the club | 4 | |
| Before `3076bc7c` | 4 nights on trunks, with 5,368 requests | 4 | |
| `d8e576d4` | 2 nights on trunks, with 1,935 requests | 0 | **Gaps, at a load of 350.** The answers were right, and no sound was wrong |

## What was promised, and what held

| Promise | On installed nodes | On trunks |
|---|---|---|
| Each sample plays once, in order, and only from a route that was asked for | Held, after the mends | Held |
| Either network is enough, so a killed or frozen switch costs no sound | Held, in turn and in crash loops | Held in four nights of six |
| A dead or frozen node costs no other a packet, and nodes find a restarted switch | Held | The same four, with whole machines too |
| Each gap is reported | Held | Not judged |
| Locked clocks agree within 1 µs, and outputs within a sample | Held: 108 ns at worst | No clock behind a trunk said `locked`. Outputs were within 7 µs, where 100 are allowed |
| One grandmaster within 2 s, no step, and no false `locked` | Held | Not judged, but no output skipped |
| Acknowledged means both networks, and an outcome never changes | Held | Held |
| Routes and scenes outlive lost disks, lost stores and the night | Held | Held, on kept disks only |
| A change of keys reaches every node, and an order is obeyed once | Held, after the mend | Not tried |

The usual limits L3 to L5, L7, L10, L14, L21 and L38 were met as in the rig. A planted outage and a planted acknowledgement showed that the trunks' judge can fail.

**Not reached:** full size, any latency under 100 ms, a switch's kernel ports, flooding nodes, loss or delay on a trunk, a remote site, and trunks between real machines.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| A grandmaster obeyed `take-over` again, 38 s later (D19) | The store had been lost and the clock had restarted, and it knew its old orders only in memory. The rig's launcher remembers them itself, which hid this | A clock keeps the ids of its last 64 orders on its disk |
| An NMOS activation played channel 4 of a stream, where channels 1 to 4 were asked for (D22) | A receiver keeps the crew's channels of the stream that it has. The leader had an old store and had not heard the rack, so it took them from a route that was gone | The activation is 503, or waits, until the leader has heard that rack |
| An unmute came 100 ms before a backup source had played out | The rack failed over after it had patched an armed revert, so no patch ever selected the backup, and the revert seemed to take nothing away. The unmute must come within a latency of the revert, so short latencies seldom meet this | Each patch notes the table's failovers first |

The author of this check wrote these three mends, and nobody else has read them. Each has a test that failed without it.

For the order we also considered a ticket, as requests have. That changes every client, and the disk covers the same cases as it does for a route: one copy must survive.
For the activation we could have waited only when the store has proved old. An earlier copy from the same life never proves that, as with [locks](six-last-guesses.md#a-lock-at-an-unheard-rack).
We first took the unmute for a false alarm, and then blamed a recall. Only a revert, in the sim, showed it.

## What else was traced

| What was seen | Cause |
|---|---|
| `corvane check` blamed a silent output | A false alarm. An apply had removed its stream, and an old store led the earlier show for 136 ms. It is the known issue `check-blames-a-removed-stream` |
| Every device said `holdover` for 0.1 s after a handover | The new leader had run for 1.4 s, and two devices were off (L17) |
| Behind transparent switches, locks were lost for 1.2 s with no fault | Probably the host: it held the switches up for tens of milliseconds, and they drop a Sync that has waited 3 ms. A calm night of 40 s kept every promise |
| A device's process ended as it started | It was given a file that had lost the name on its box, and refused that. The rig plays such a night. The check no longer draws it on installed nodes |
| No node heard the controller next morning | `up --installed` wrote the key file of `--key` over a controller's, which `change-keys` had changed. Four nights met this, and it is mended |
| `corvane check` said that a thawed rack was `locked` | A false alarm: its first record came 12 µs before its `unlocked`. It is mended |
| A change of latency came 350 ms after the sample that its reply named | Probably a stall of the host's disk: no request ended in those 0.95 s. We could not show it in the sim |
| A backup source played on after its removal was acknowledged | A swap was waiting, and the old route plays on whole until the new stream comes. The manual does not say which rule wins, and the judge still objects |
| An apply was `superseded`, and left an output empty | Its store had been lost, and it had not seen a recall at that rack. The manual allows that. The judge lacks the rule, and still objects |
| On trunks, up to 2 s of sound was lost in one night and 0.1 s in another | Probably starvation, but not proved. Clocks lost their sources with no fault on that network, and gaps were reported as `overrun`. The trial's nodes lack the priority that the units give, since the host refused to raise that limit. We did not play those seeds to the end again |
