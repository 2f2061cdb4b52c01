# An outside reader's audit of a show that changes

An outside reader, who saw the documents and the program but no source, listed what is promised of live edits, spares, key
changes, armed changes and a plant in parts. They then recorded what clients sent and got while nodes failed, and checked
that record and the recorded sound against each promise. [The second audit](#the-second-audit-5-january-2027) says how each finding stands now.

```
/usr/bin/python3 -m tests.audit.outside.edited sqlite 1 2     # or etcd, or parts; about 90 s for each seed
```

## A night

Real processes run in lockstep at 4 ms for about 70 s: three pairs of switches, two grandmasters, nine devices and guest desks.
Every sample names its stream, channel and place, and six receivers are recorded. Eight clients work at once, over HTTP and by command:

- four patch one output each, and one arms patches and withdraws most of them, early or too late;
- one saves, recalls, arms and withdraws scenes;
- one applies up to 23 show files. Each shuffles its blocks and renames three things, and most add or remove a stream or a desk;
- one changes the keys.

Meanwhile up to three devices, a controller and one trunk fail together. They are killed, frozen or cut off. A device returns
with a kept, older, empty or foreign disk, with an older file or another show's, or as a spare. The store returns kept, older or
empty. `etcd` has two controllers. `parts` adds splits, blackouts with clocks up to an hour out, dead leaders and partial plants.

The seed fixes the files and the draws, but not how the clients interleave. The judge reads only the clients' record and the
sound. It caught a planted lost sample, wrong sample, repeated sample and shift of two samples, and all 32 forged outcomes of
armed patches. It missed two other forged outcomes, which were not examined: a recall of the scene that is playing cannot be heard.

## The promises

| Promise | From | Result |
|---|---|---|
| No output plays a stream that nobody routed to it, whatever file or disk a node boots with | live-show.md | Held on every night. Broken by hand: finding 9 |
| An untouched route loses and repeats no sample through applies, renames, key changes and others' faults | api.md, security.md | Held |
| An acknowledged patch, recall or apply is heard within 30 ms, and until something replaces it | `ack` | Finding 8 |
| Acknowledged routes, scenes and shows outlive restarts and a lost disk at either end | `keep` | Held on every night. Broken by hand: finding 4 |
| Stale routes play only from a lost disk, and only while no controller is in reach | `keep` | Held |
| What was refused is never played | promises.md | Finding 1 |
| What was withdrawn is never played, but at a receiver that is named as late | routes.md | Held |
| Every request gets a final outcome, and keeps it while the store lives | routes.md | Held, but for one night of finding 2 |
| An apply that would remove routes is refused unless it was told to | api.md | Held on every night. Finding 4 |
| A standby sends clients to the leader | api.md | Finding 2 |
| A spare takes over a node's streams, routes, scenes and armed changes | boxes.md | Held |
| Old keys are retired once every node has the new | security.md | Held, but for the same night of finding 2 |
| Arrays are within one sample, and again within 2 s of a repair | `align` | Held on every night. The longest echo was 649 ms, after a blackout. Broken by hand: finding 6 |
| A plant with most of its devices off, or without its leader, plays on | `status` | Held |

A node that a fault hit is excused until 3 s after the last fault of that group, or 8 s if etcd's leader may have changed.

## The record

Seeds 1 to 50 ran on five builds while the code was changing: 17,430 requests, 1,036 acknowledged applies, 775 withdrawals,
23 spares, 169 key changes and 729 faults. Short scripts, which are not kept, tried other cases by hand.

The check was repeated after the last fixes, on fresh seeds, once each: 2,808 requests, 171 acknowledged applies,
154 withdrawals, 7 spares, 26 key changes and 127 faults. Outside the 2 s after a repair, the arrays were within 649 ns.

| Night | This judge | `corvane check` |
|---|---|---|
| sqlite 101, sqlite 108, parts 103, etcd 106 | held | held |
| sqlite 102 | held | broke `play`, `ack` and `keep`: finding 3 |
| sqlite 107, etcd 105 | held | broke `play` and `keep`: finding 3 |
| parts 104 | failed: two recordings end 159 ms before a power cut, and it allows 100 | broke `play` and `ack`: finding 3 |

In parts 104 those two receivers had no route yet, and a recording ends at the last reading of the clock. So the judge is
wrong there. It has been left as it is, since nobody else could check a change to it.

## Findings

| | What happened | At the end of the first audit |
|---|---|---|
| 1 | With an old or empty store, a retry that named something renamed was `refused`, while the receivers fired it. 13 of 50 nights | Mended: 0 of 8 nights, and by hand |
| 2 | A standby served the show that it had booted with. Its clients' names were refused, and one dead box was never replaced | Mended |
| 3 | `corvane check` says "ran a route that nobody asked for" though the sound is right. A patch of one output is armed, an apply then changes the file's route on another, and the patch is acknowledged. 9 of 50 nights | Since [mended](controller-stores.md#wrong-guesses), in the checker. `sqlite 102` now holds, in one run |
| 4 | With an empty store and a receiver off, an apply removed that receiver's acknowledged route without consent | Mended |
| 5 | A request that took effect can be answered `superseded`: an acknowledged apply or patch that is retried after the store was lost, and a `box replace` that an apply followed at once | Since [mended](controller-stores.md#superseded-for-what-took-effect), but for a request that something has overwritten by the time of its retry |
| 6 | A live change of `latency` left an unreachable amplifier 4 ms from the others for 3 s | Refused, and since then [made on one sample](latency-change.md), which the amplifier would learn from its sender |
| 7 | A removed grandmaster went on leading, while the console said that none led | Mended |
| 8 | A new box restarted its clock when it got the show, so its routes had a gap of 200 to 250 ms after the acknowledgement. 4 of 38 nights | Not seen in the 20 nights since its fix |
| 9 | **Wrong sound, on native nodes.** Rename `mix` to `support`, add a new `mix`, and delete the `was` line. A sender that boots with that file, an empty disk and no controller sends the new stream as the old. The amplifier played 6 s of it | [Mended](reused-names.md) since, by the author of the change: the amplifier is silent, and says why |
| 10 | After a receiver's control traffic had been cut for 3 s, `status` said FAILING with no failing route and no alarm | Since mended: an alarm names the receiver that sends no reports |

## The reader's own mistakes

- The judge at first allowed no time to align after a repair, and failed five nights for echoes of 24 to 649 ms. The promise gives
  2 s. The judge now does too, and prints the echo.
- A report of a half-applied file was withdrawn: an armed recall in the same script had rightly removed the route.
- Finding 3 was once reported as mended, because 12 nights in a row had not met it.

## Not checked

Whether "locked" is true, for which only `corvane check` spoke; pictures; long splits; outside references; rolling upgrades;
adoption; two boxes with one name; a plant of Stenholt's size. The nights never lose the store and a device's disk together.
The rig played the night of finding 9 rightly, so its nodes seem to know more of a file's identities than real ones do. (They did not. Its test signal followed the SSRC, and so could not be wrong: [reused-names](reused-names.md).)

## The second audit, 5 January 2027

The reader again saw no source. The nights and their judge were unchanged, and each seed was run once.

| Build | Nights | This judge | `corvane check` |
|---|---|---|---|
| `7b10126` | sqlite 200, 203, 206, 207; etcd 201, 204; parts 202, 205 | held | held |
| `5f002f7` | sqlite 210, 213; etcd 208, 212; parts 209 | held | held |
| | parts 211 | **failed**: a recording ends 152 ms before a power cut | held |
| `66d70f2`, after the last fixes, side by side on four cores | sqlite 221, 222; etcd 223, 224; parts 225 | held | held |
| | parts 226 | **failed**: a recording ends 146 ms before a power cut | held |

| | Requests | Acknowledged applies | Withdrawals | Spares | Key changes | Faults | Arrays apart, outside the 2 s after a repair | Longest echo |
|---|---|---|---|---|---|---|---|---|
| The first 14 | 4,679 | 288 | 233 | 10 | 47 | 206 | 948 ns | 913 ms |
| The last 6 | 2,052 | 123 | 112 | 8 | 19 | 82 | 910 ns | 766 ms |

Both failures are that of parts 104. The receiver had played nothing yet and was owed nothing, and the judge allows its recording
to end only 100 ms early. No sound was lost. The judge is still as it was, and needs a replacement that somebody else checks.
So every promise in [the first table](#the-promises) held on all 20 nights.

### Further promises

These were tried with short scripts, which are not kept. They compare two recordings of a counting signal, by true time.

| Promise | From | Tried by | Result |
|---|---|---|---|
| A change of latency is refused while a receiver cannot be heard | live-show.md | one night in lockstep, on the first and last builds | Held |
| It falls on one sample everywhere, whoever fails meanwhile | live-show.md | 400 nights in the sim at `695454b` and 100 on the last build, each with six changes and a fault within 2.2 s of each | Echo in 2 and in 1: finding 11 |
| A receiver that missed it changes before the first packet that it gets | live-show.md | 100 nights in the sim on each of those builds, with a change made around a split, often with a blackout | **Broken**: finding 12 |
| Native nodes play only their route's stream, once and in order, and report each gap | native-rehearsal.md | 70 s of `--native` at `7b10126`: a dead switch and leader, a reused name, new keys, a lost store, a longer latency, a spare, a sender on an older disk and file | Held. Both amplifiers paused for the same 40 ms, and were never over 7.5 µs apart. The spare played 1.4 s after the command. The 9,455 missed packets are the sender's 1.89 s on five routes |
| Native parts are aligned within 2 s of meeting | `align` | 45 s of `--native` at `5f002f7`, with a split, a blackout, clocks an hour out and new keys | Held: up to 415 µs apart, for 819 ms. The report said 413 µs and 815 ms |
| A real show's evidence calls nothing `held` that it cannot judge | show-evidence.md | `corvane check` on the disks of the first of those | Held. It listed all four kills as holes |
| One file makes a playing rack, with no root, and it plays after a power cut with no controller | services.md | the units' command line, user and capabilities, without systemd, on the first and last builds | Held, with no sound card. Findings 13 and 14 |

AMWA's suites, at `7b10126`, failed nothing new: [interop.md](detailed-rules/interop.md#nmos). IS-05-01 was run twice. The reader had set the first run's
show time up to half a second from the tool's clock, and it gave three warnings. The second gave two.

### Findings

| | What happened | On the last build |
|---|---|---|
| 3 | | Mended: 0 of 20 nights, and by hand |
| 5 | | Mended for a patch and for the latest apply. After the store is lost, an earlier apply or `box replace` is still `superseded`, but its reason now says that it was applied. The script did not manage to overtake a `box replace` |
| 6 | | Mended: an amplifier whose control traffic was cut changed on the same sample. See 11 |
| 9 | | Mended: on native nodes the amplifier played none of the wrong stream. It is silent, and logs why |
| 10 | | Mended: an alarm names the receiver. `status` still says FAILING for about 5 s, while that alarm clears |
| 11 | A receiver and its sender both miss a change of latency, and it echoes against the others: for 16 to 149 ms in those three nights, and for 2.5 s after a false `--switched-off`. At first `echo_s` was 0 | **Open**, as a [stated limit](../docs/design/live-show.md#limits). `echo_s` counts it now, but `align` is `held` |
| 12 | The latency is lengthened while a receiver is cut off, with `--switched-off`. At the repair it lost one owed packet, which broke `play` in 4 of 100 nights | Those four pass. But **open**: in 20 of 100 fresh nights it is out of step for 1 ms. In the three nights examined it plays its first packet at the old latency, and then pauses for the difference |
| 13 | services.md gave a `corvane status` that could not be run, and the plain command did not find a native controller | Mended |
| 14 | show-evidence.md copied a folder that the units do not use. Copying the right one would have taken the node's keys too | Mended in the text. The new command was not run |

### The reader's own mistake

The first script for changes of latency found 1 to 3 ms of echo in 44 of 60 nights. It compared rows up to 1 ms apart, across the skip.
Its replacement compares one instant. That finds nothing in those nights, and the same 2,465 ms in a night with a real echo.

### Not checked

All that the first audit left out. Also systemd itself, installing the package (an earlier build's was only unpacked), a sound card,
`network-test`, and ptp4l in the switches. The `--native` nights and AMWA's suites were not repeated on the last build.
