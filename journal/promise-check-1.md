# Promise check 1

An independent check of commit `3739b6d` against [the list of promises](../tests/audit/promise-list.md). Its author read the documents and ran the
binary, and read none of `src/`. [audit.md](../tests/audit/README.md#the-promise-check) says how it works, and `make promises` runs it again.
Fixes that came after that commit are not in these results.

**One night in 40 played the wrong sound**, after a lost store and a late copy of a recall. No locked clocks were over 122 ns apart, no sample
sounded twice, and the reported gaps on untouched outputs were the silences that were heard. Every night needed one of the documents' limits.

## The nights

| | Nights | Requests | Faults |
|---|---|---|---|
| Lockstep, `all mixed 21 22 23 24 25 26 27 28`: 32 on SQLite, and 8 on etcd with two controllers | 40 | 12,431 | 739, in 270 episodes |
| Native nodes in namespaces at 250 ms, `native mixed 1 2` | 2 | 691 | 28 |

A night lasts about 65 s, on 16 or 17 processes. What follows counts the 40, unless it says otherwise. One of them was played twice: the first time,
the check itself asked for a spare under an old name, and so never replaced a box.

- **Requests:** 8,881 patches, 1,190 armed patches, 484 withdrawals, 500 saves, 693 recalls, 58 deletions, 482 applies, 9 replacements and 134 orders.
  8,854 were acknowledged, 286 unprotected, 1,041 superseded and 2,237 refused; 13 orders came while no controller answered. Besides: late copies all night,
  883 requests that must change nothing, 21,280 listings and verdicts, and 42 changes of keys.
- **Episodes:** 83 old, empty or damaged stores, 29 of them with a split, a blackout or no grandmaster; 78 of devices stopped or back on old, empty, foreign or
  damaged disks, or as spares; 31 other blackouts, most with show time going back; 28 on one network; 16 true declarations and then a split; 12 dead leaders;
  11 splits; 11 asymmetries. Controllers and devices booted with old files, and controllers with a draft. 34 nights were started again on their disks.
- **Judged:** 3.0 billion samples, 83,211 places in a stream against true time, 1,267 switches on a named sample, 2,278 s of gaps, and 19,636 bounds.

The judge can fail. It found a planted clock error, a silence, a repeat, a wrong sample, a shift and a false gap report. On builds from before their fixes
it found the bugs R2, P1, P3 and P5. Four nights on such a build showed none of the known false locks, so **its nights are weak on clocks**.

## What broke beyond the limits

| | Promises | Nights | Cause |
|---|---|---|---|
| 1 | D5, D21, D22, D30, B1, B4, B15, D58 | 1 | The store is lost, and a late copy of a finished recall is queued while its first receivers are unheard. It then switches a receiver that was saved into the scene since, over acknowledged routes |
| 2 | D34 | 1 | A recall is made as etcd is emptied. Its retry is acknowledged with a sample 1.7 s after the one on which it switched |
| 3 | D58 | 1 | Just after etcd was emptied, the leader listed a receiver without an acknowledged route. Not traced |
| 4 | D60 | 4, and 1 native | `corvane check` broke a promise where this judge found none. Three had an armed change across a blackout, and one an apply just before a cue. In the native night the cut cost the receiver its join, and the rest of the cut counted as owed |

Three more were seen in nights on earlier builds of the same day. A small case of each still showed at `3739b6d`.

| | Promises | Cause |
|---|---|---|
| 5 | D26, D29, B1 | A request that is refused just after its receiver was cut off is saved on no device. After a lost store its late copy is acknowledged, and plays |
| 6 | D36, D37 | A receiver fires a cue beyond a split, and show time goes back. The withdrawal is acknowledged, and does not name that receiver |
| 7 | D19, D40 | In the rig, an order for a renamed node is refused. So is a `set-clock` for all, if one such clock is slewing (3 times in the 40) |

Found on those builds too, and mended before `3739b6d`: an empty store that had heard nobody listed its file as the show; two ways for an acknowledged
request to become `superseded`; a keyed rig recorded no harm to packets; and a false alarm at an armed swap.

## Promise by promise

A breach that a limit admits is a breach. *Held* means on these nights and this small plant, and no more.

| Promise | Result |
|---|---|
| B1 | **Broken** by 1 and 5. No sample was altered or heard twice |
| B2, B3, B6 | Held |
| B4 | **Broken** by 1; after power-ups in every night (L3); and while a stream is joined again, in 8 (L4) |
| B5, D4 | Held on the untouched outputs, from their first sound until 120 ms before a power cut. The 100 ms and the causes were not judged |
| B7, D11, D12 | Held. D12 was judged only to within 0.5 µs |
| B8 | **Broken** in 6 nights, between outputs of which one was not locked: up to 108 samples, and 2.5 s in a night (L10) |
| B9, B11, B12, B13, D13, D16, D17 | Held |
| B10 | Held. On earlier builds `set-clock` stepped clocks, as L14 says, and moved no output |
| B14, D20 | Held, as far as both paths being open and the route then sounding show |
| B15, D21 | **Broken** by 1; and once by an old disk with no controller in reach (L21) |
| B16, D2, D6, D7 | Held, but for the silences under B4 |
| D1, D8, D24, D25, D31, D33, D35 | Held |
| D3 | Held for cuts of one network. A cut of both, or of control, could delay a join (L4) |
| D5, D22, D30 | **Broken** by 1 |
| D14 | **Broken** once: a lock was lost for 27 ms at a handover while two devices were off (L17) |
| D19, D40 | **Broken** by 7. No order was obeyed twice, and no rename cost a route |
| D23 | Held, but that a route after a longer delay is silent for the difference (L6) |
| D26 | **Broken** by 5 |
| D27 | **Broken** in a native night: an old store called a patch `superseded` that nothing had overwritten (L22) |
| D28, D38 | Held: every request ended, and nothing was left armed. The list of armed changes was not judged meanwhile |
| D29 | **Broken** by 5; and 16 times in 13 nights, and in both native ones, `acknowledged` became `superseded` after a lost store (L23) |
| D32 | Held for the sound. The mark was not judged |
| D34 | **Broken** by 2 |
| D36, D37 | **Broken** by 6 |
| D39, D41, D42, D43, D44, D45, D46, D49 | Held. No store of another show was tried |
| D51, D52 | Held, for `key change` |
| D55 | **Broken** in 21 nights: for up to 5 s after its cause had gone, the verdict was `failing` with no failing route and no alarm (L37). It was never `protected` 2.5 s into a cut |
| D58 | **Broken** by 1 and 3 |
| D59 | **Broken** in 16 nights: 272 of 5,889 gap reports are not in the show log, each near a power cut or before a lost store (L7, L38). The log of requests was not judged |
| D60 | **Broken** by 4. It also said `held` in the night of 1 |
| D61 | Held for codes and unknown keys. Answers were not compared with the schema |
| D62, D71 | Held. Growth was not judged |
| D68, D69 | Held for a damaged byte on a device's disk, and for a damaged store. No disk was full |
| D73, D83, D85 | The native nights held the same promises, but as said above, and with alignment judged only to 0.5 ms |
| D76 | Held: a host at a load of 100 to 200 cost no sample. No node ended unbidden or hung |
| D9, D10, D15, D18, D47, D48, D50, D53, D54, D56, D57, D63 to D67, D70, D72, D74, D75, D77 to D82, D84, D86 to D97 | Not exercised, or not judged by a rule of their own |

## The earlier audits

No rule of theirs was found to have become wrong. The outside audit's 32 nights in the sim held at `89dc0cf`, and four nights of the audit of show edits
(`sqlite` and `parts`, seeds 1 and 2) at `3739b6d`. Its nights on the wall clock were not run. Its rule for elections knows nothing of `take-over`, so this check
gives a handover 2 s.

## Again, after the later fixes

`make promises`' 20 nights were run once more at `7a45e58`. No output played a wrong sound, and locked clocks stayed within 70 ns.

- **Beyond the limits, and not traced:** in `sqlite routes 2` one listing of the show matched no version that it could have had (D46). In `sqlite routes 1`, `corvane check` found one owed packet unplayed.
- **Within the limits,** by nights: B4 by L3 in 20, by L4 in 3 and by L21 in 1; D59 by L7 in 7; D29 by L23 in 6; B8 by L10 in 4; B10 by L14 in 3; D27 by L22 in 1.
