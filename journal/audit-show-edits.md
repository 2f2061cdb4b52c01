# An outside reader's audit of a show that changes

An outside reader, who saw the documents and the program but no source, listed what is promised of live edits, spares, key
changes, armed changes and a plant in parts. They then recorded what clients sent and got while nodes failed, and checked
that record and the recorded sound against each promise.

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

| | What happened | After the last fixes |
|---|---|---|
| 1 | With an old or empty store, a retry that named something renamed was `refused`, while the receivers fired it. 13 of 50 nights | Mended: 0 of 8 nights, and by hand |
| 2 | A standby served the show that it had booted with. Its clients' names were refused, and one dead box was never replaced | Mended |
| 3 | `corvane check` says "ran a route that nobody asked for" though the sound is right. A patch of one output is armed, an apply then changes the file's route on another, and the patch is acknowledged. 9 of 50 nights | **Open**: 4 of 8 nights |
| 4 | With an empty store and a receiver off, an apply removed that receiver's acknowledged route without consent | Mended |
| 5 | A request that took effect can be answered `superseded`: an acknowledged apply or patch that is retried after the store was lost, and a `box replace` that an apply followed at once | **Open**. The sound is right, but the word misleads |
| 6 | A live change of `latency` left an unreachable amplifier 4 ms from the others for 3 s | Now refused. The move on one sample is [not built](../docs/live-show.md#limits) |
| 7 | A removed grandmaster went on leading, while the console said that none led | Mended |
| 8 | A new box restarted its clock when it got the show, so its routes had a gap of 200 to 250 ms after the acknowledgement. 4 of 38 nights | Not seen in the 20 nights since its fix |
| 9 | **Wrong sound, on native nodes.** Rename `mix` to `support`, add a new `mix`, and delete the `was` line. A sender that boots with that file, an empty disk and no controller sends the new stream as the old. The amplifier played 6 s of it | **Half open**: an apply of that file is now refused, but a box that boots with it still does this |
| 10 | After a receiver's control traffic had been cut for 3 s, `status` said FAILING with no failing route and no alarm | **Open** |

## The reader's own mistakes

- The judge at first allowed no time to align after a repair, and failed five nights for echoes of 24 to 649 ms. The promise gives
  2 s. The judge now does too, and prints the echo.
- A report of a half-applied file was withdrawn: an armed recall in the same script had rightly removed the route.
- Finding 3 was once reported as mended, because 12 nights in a row had not met it.

## Not checked

Whether "locked" is true, for which only `corvane check` spoke; pictures; long splits; outside references; rolling upgrades;
adoption; two boxes with one name; a plant of Stenholt's size. The nights never lose the store and a device's disk together.
The rig played the night of finding 9 rightly, so its nodes seem to know more of a file's identities than real ones do.
