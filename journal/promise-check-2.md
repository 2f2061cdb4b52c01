# Promise check 2

A second check against [the list of promises](../tests/audit/promise-list.md), by a reader of the documents who read none of `src/`.
[audit.md](../tests/audit/README.md#the-promise-check) says how it works. Fixes were landing meanwhile, so each result names its commit, and later fixes are not in it.

**One night in 23 played the wrong sound**, when a late copy of a recall ran again. Two small cases of a reused name still played the wrong stream too.
No locked clocks were over 1 µs apart, and no sample sounded twice. Every night but those of `venue` needed one of the documents' limits.

## The nights

| Commit | Nights, with every node a process | In the sim |
|---|---|---|
| `77fdeae` | 15: `sqlite routes`, `time` and `mixed` 501 502; `sqlite pairs`, `sqlite known`, `etcd routes` and `clocks` 501; `etcd known 503 504`; `native 505`; `venue 506 507` | |
| `ca1ab38` | 8: `sqlite known 601` to `604`, `etcd pairs 605`, `sqlite time 606`, `venue 607`, `clocks 608` | `clocks-sim 701` to `760` |
| `73b6979` | only the small cases below | the same 60 |
| `8e19f02` | only the small cases of 2, 3, 4 and 7. All but 2 still showed | |

The 23 had 5,842 requests and 394 faults, and 1.7 billion samples were judged. `venue` also ran 21 nights at `49927d3`, and 6 at `f31844c`.
In none of its 30 was a sample wrong, repeated or out of place, or a silence unreported. Five at `49927d3` were flagged by faults of the check, since mended: it took a stalled
JACK client's recording for sound, it took a killed copy for a hole in the evidence, and its JACK server hung for 20 s. Only the last 13 had patches and full disks.

The judge can fail. On a build from before the first fixes, four of six `clocks` nights showed false locks of up to 200 µs, and two `venue` nights showed noise and unreported silence.

## What broke beyond the limits

| | Promises | Last seen | Cause |
|---|---|---|---|
| 1 | D30, D22, D5, D35, D58, B1, B15 | `ca1ab38`, `sqlite known 604` | The store is lost while a recall's receivers are unheard, and its scene is saved over. It seems that a late copy then recalls the new scene. [Since traced, and mended](bugs/bug-queued-late-recall-runs-again.md) |
| 2 | D5, D40, B1 | `73b6979`; mended by `8e19f02` | A patch is done at one receiver, the store is lost, and its stream, whose name another had first, is removed. The retry is acknowledged, and plays that first stream |
| 3 | D5, B1 | `73b6979` | A device has only a file, in which a reused name means the new stream. When a controller returns, it plays the old stream for up to 110 ms |
| 4 | D17, B8, D1 | `73b6979` | With no controller, a receiver whose file has the right latency takes a sender's wrong one. It is 3 ms from its neighbour, and unmarked |
| 5 | B13, D14 | `77fdeae`, 2 nights | An ordered handover costs every device its lock for 80 ms, while one is off or has only a file |
| 6 | B13, D14 | `73b6979`, 3 of 60 in the sim | The PI servo's lock flickers under 60 ns of noise, or has not come 10 s after a fault |
| 7 | D60 | `73b6979` | `corvane check` blames a receiver that fired a cue whose withdrawal could not reach it. [Since mended](bugs/bug-check-false-alarms.md) |

**Found at `49927d3`, and not seen again once mended:** an apply that most nodes missed was undone, which removed an amplifier for good; an old store listed its stale show;
false locks of 8 µs as a grandmaster with another file rejoined, and of 2.5 µs under the PI servo; a real show's true gaps were called false after a JACK stall; and `corvane check` aborted.

**Seen, and too rare for these nights to show mended:** a recall that a lost store interrupts switches on two samples, and the reply names one (D34, `1909941`);
a stock election hands the lead back 10 s after a fault, which can cost the lock (B9, `f31844c`); and a false alarm for the end of a cut on native nodes (D60, `49927d3`).

**The unplayed packet of `sqlite routes 1`** came again in two runs of five at `49927d3`. A sender returned on an old disk after two changes of keys, and one receiver
refused its first packet, which had probably been tagged under a retired key. No small case showed it, and that night was not played on a later commit.

## Promise by promise

A breach that a limit admits is a breach. *Held* means on these nights and these small plants, and no more.

| Promise | Result |
|---|---|
| B1, D5 | **Broken** by 1, 2 and 3 |
| B2, B3, B5, B6, B7, B9, B11, B12, B14, B16 | Held. B5 was judged on untouched outputs |
| B4 | **Broken** after power-ups in 20 nights (L3), at joins in 4 (L4), and on lost disks in 3 (L21) |
| B8 | **Broken** by 4, and between marked outputs in 3 nights and 32 of the sim's 60 (L10) |
| B10 | **Broken** by `set-clock` in 2 nights (L14) |
| B13, D14 | **Broken** by 5 and 6. D14 also in 9 of the sim's 60, where the leader was beyond a faulty path and a backup was not (L17) |
| B15, D22, D30, D35, D58 | **Broken** by 1 |
| D1, D17 | **Broken** by 4 |
| D2, D3, D4, D6 to D8, D11 to D13, D15, D16, D18 to D21, D23 to D25, D27, D28, D31 to D34, D36 to D39, D41 to D46, D49, D51, D52 | Held, but for the silences under B4. D4's 100 ms and causes were not judged |
| D26, D29 | **Broken** in 2 nights after a lost store: an acknowledged apply became `superseded`, and a refused one `acknowledged` (L23) |
| D40 | **Broken** by 2 |
| D55 | **Broken** in the native night: `failing` outlasted its alarm (L37) |
| D59 | **Broken** in 12 nights: gaps near a power cut or a lost store are not in the show log (L7). The log of requests held |
| D60 | **Broken** by 7 |
| D10, D47, D50, D74, D75, D92 | Held in `venue`, for one foreign L24 stream with its own clock |
| D48, D54, D56, D57, D61 to D65 | Held, in part: one spare's listing; no key in a store or an answer; alarms for cuts; ages; the schema; immediate activations; other sites' pages; malformed bodies |
| D66, D68, D69, D90, D95 | Held, in part: a forger without keys; a damaged byte; a full disk; holes in the evidence; a dead or stalled sound server |
| D71, D73, D76, D83, D85 | Held. Disks that `49927d3` wrote gave the same patch at `1909941`, in one night |
| D9, D53, D67, D70, D72, D77 to D82, D84, D86 to D89, D91, D93, D94, D96, D97 | Not exercised, or not judged by a rule of their own. Nor were tokens, or scheduled activations |

## Again, after the last fixes

One of the code's authors ran this check's program, unchanged, at `cb94314`: 12 nights with fresh seeds (`known` 2701 to 2705, `mixed` 2706 to 2710, `clocks` 2711 and 2712), 3,013 requests and 140 faults.

- **Wrong sound** in `sqlite known 2701`, twice (D1, D26, D58): [a refused patch played](bugs/bug-refused-patch-plays-while-its-keepers-are-away.md) after a lost store. The delay that broke D1 began with the second.
- In `etcd mixed 2710`, `corvane check` found an output silent with no route to report it. Not traced.
- **Within the limits,** by nights: B4 by L3 in 12, by L21 in 2 and by L4 in 1; D59 by L7 in 5; B8 by L10 in 3; and B10, D14, D29 and D55 in one each.
