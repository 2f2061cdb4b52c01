# Promise check 4

A fourth check against [the list of promises](../tests/audit/promise-list.md), at commit `d2aa8af`, by somebody who wrote none of the code. Later fixes are not in it.
Every node was its own process. Each result rests on what clients sent and got back, and on the recorded outputs. `corvane check` was only a second opinion.

**It found five new bugs, all small.** In the nights, no acknowledged route was lost to a restart or a lost store, no output played a stream that nobody had asked for, no sample sounded twice,
and no two locked clocks were more than 155 ns apart. The known bugs that were tried still break their promises.

## The nights

| Kind | Nights | Requests | Faults | Episodes | With the store lost |
|---|---|---|---|---|---|
| `sqlite`: mixes `slow`, `known`, `pairs`, `mixed`, `routes` and `time` | 69 | 21,228 | 1,310 | 430 | 238 |
| `etcd`: the same, but for `time` | 59 | 16,614 | 1,365 | 370 | 211 |
| `clocks` | 2 | 0 | 8 | | |
| `native`, on the wall clock | 2 | 668 | 24 | 10 | 2 |
| `venue`, on the wall clock | 3 | 250 | 51 | | |
| **All** | **135** | **38,760** | **2,758** | | **451** |

The seeds were 41001 to 41031, 41911 to 41915, and 42001 to 42099. The faults on etcd itself are not in the count.
The judge heard 11 billion samples, and compared 69,583 listings and verdicts, 3,172 timed switches and 5,496 requests that must change nothing.

[The check's program](../tests/audit/README.md#the-promise-check) was extended. The mix `slow` (47 nights) has control messages that are late, lost, reordered or repeated,
three lost stores in a row, and lost stores and blackouts just before a cue. The verdict `protected` is now compared with the sound.
Thirteen short trials reach promises that no night does. There was also one night of the outside audit on four machines on one host (712 requests, three machines lost).
The host was heavily loaded, which matters only on the wall clock. There the latency was 250 ms to 1 s.

## New bugs

Each has a small case that repeats, and a control that passes without its trigger.

| | What happens | Needs | Promises | In random nights |
|---|---|---|---|---|
| 1 | A withdrawal is `superseded`, since a receiver "has switched already". It never had the cue, and nothing switched. After a second lost store, an acknowledged withdrawal becomes that | An unheard receiver, a lost store, and retries | D27, D29 | 1, and perhaps 2 more |
| 2 | `network-test` exits 0 and says that the show will play, on a network that drops one of PTP's two ports. The show is silent | No other fault | D86 | |
| 3 | A cue that has never sounded plays after a blackout, an hour before its time | A power cut in the 60 ms before it, which takes show time back | D35, D38, D58 | 3 |
| 4 | A `box replace` that is in force is `superseded` | A patch of that node while the spare is being proved | D27 | 2 |
| 5 | A backup with a worse priority deposes a healthy leader after 2 s, and keeps the lead. No sample is lost | A PTP profile, software stamps on veths, and no unaware switch in the show | D16, D97 | |

## Known bugs, on real processes

Cases that are written for the sim were run in lockstep instead. These 15 showed their bugs by their own tests, some of which ask `corvane check`:

| Case | Breaks |
|---|---|
| `reused-name-plays-the-wrong-stream` | B1, D5 |
| `island-from-another-file` | B7, D11 |
| `island-forgets-its-rival`, `late-output-echoes-while-adrift`, `first-sound-skips-the-agreement` | B8, D17 |
| `honest-edited-file-falls-silent` | B4, D46 |
| `wrong-box-line-silences-a-node`, `ignored-box-line-undoes-a-replacement` | B4, D49 |
| `first-night-without-a-zone-has-no-lock`, `aes67-two-late-grandmasters-found-late` | D14, D15 |
| `recording-revives-a-retired-key` | D53, D66 |
| `new-key-file-shares-no-key` (it only compares the key files) | D51 |
| `lone-controller-lists-its-file` (also in one night) | D46, D58 |
| `other-offset-passes-for-a-retry`, `relative-retry-has-no-outcome` | D30, D61 |

Two more were rebuilt from their unit tests, and heard on the outputs: `twice-lost-store-drops-an-apply` (D41) and `removal-acknowledged-while-it-plays` (D43, D47).
`first-file-has-no-copy` did not show at four moments. In one of two tries at `refused-name-plays-once-it-is-given` the late copy was accepted as `pending`, but no receiver ran to play it.
`even-delay-costs-the-lock-early` and `opposite-delays-pass-as-wander` ran out of time. The other five were not tried on real processes. All of these are still open, and count against their promises.

## Where `corvane check` and the judge disagreed

| Nights | What | Cause |
|---|---|---|
| `etcd routes 42031`, `etcd slow 42037` | The check said "fell silent with no route to report the gap", of right sound | **The check's program never told `corvane check` that etcd had been restored.** A late copy of an old apply is then taken to add again the routes that the file has gained since. A small case repeats it. Told with `--faults`, both nights pass, and the program now does so. This probably explains the two like nights of the last check |
| `sqlite slow 42086` | The check said "acknowledged under a name that the show no longer had", of a patch with the right names and sound | An old store answered a late copy of an apply 36 ms after it started, and recorded its own older show with it. The check seems to take that as the show going back. Read from the evidence, with no small case. It breaks D60 |
| `etcd pairs 42065` | The check found one packet that was never reported, on a muted output at a power cut. The judge does not look there | The evidence does lack it (L7). Not traced further |
| Three nights of bug 3 | The check passed them | Not traced. It breaks D60 |
| `sqlite known 42003`, `sqlite pairs 42007` | The check broke `ack`, and the judge counted D29 within L23 | Both are right |

The judge itself was wrong in four ways, and was corrected: about a switch back after a late withdrawal, the age of a slow report, a steady output that a reused name had emptied,
and the dates of gap reports. That last rule was new, and was dropped.

## Promise by promise

A breach that a limit admits is a breach. *Held* means on these nights and these small plants, and no more. Numbers are those of the new bugs, and K is a known bug above.

| Promise | Result |
|---|---|
| B1, D5 | Held in the nights. **Broken** by K |
| B2, B3, B6 | Held |
| B4 | **Broken** after power-ups in 132 nights (L3), at joins in 12 (L4), on lost disks in 10 (L21), between two times in 1 (L5), by 3 in 1, and by K |
| B5, D4 | Held on untouched outputs, with 13,409 reports. **Broken** by one packet at a power cut (L7). D4's 100 ms and causes were not judged |
| B7, D11 | Held in the nights. **Broken** by K |
| B8 | **Broken** between marked outputs in 10 nights (L10), and by K |
| B9, B11, B12, D13 | Held |
| B10 | **Broken** by `set-clock` in 5 nights (L14) |
| B13, D14 | **Broken** in 6 nights, for about 0.1 s at most, at an ordered handover, in five of them while a device was away (L17). Also by K. In `clocks 41022` the PI servo's lock flickered eight times a second for 2 s after a cold start |
| B14, B15, B16 | Held, for 20,320 acknowledged patches and about 100 blackouts |
| D1, D2, D3, D6, D7, D8 | Held |
| D9 | Held in one trial: 31 pictures were whole and on time through faults on one network, and loss on both gave damaged ones, which were counted. None was wrong |
| D10 | Held in `venue` |
| D12 | Held, for 67,274 bounds |
| D15, D17 | Held in the nights. **Broken** by K |
| D16 | Held in the nights. **Broken** by 5 |
| D18 | Held, in one night |
| D19 | Held, for 287 orders and their late copies |
| D20 to D25 | Held |
| D26 | Held for 7,395 refusals. The known late copy of a refused patch was accepted once. No link was overloaded |
| D27 | **Broken** by 1 and 4, and after a lost store in 4 nights (L22) |
| D28 | Held: every retried request ended |
| D29 | **Broken** by 1, and in one night by a save that was acknowledged, and `superseded` after two old stores (L23) |
| D30 | Held in the nights. **Broken** by K |
| D31, D32 | Held, with 915 `unprotected` patches |
| D33, D34 | Held, for 1,295 saves and 1,479 recalls |
| D35, D38 | **Broken** by 3 |
| D36, D37 | Held, for 971 acknowledged withdrawals and 484 refused. After a lost store, a retry calls a receiver `late` that was in time |
| D39, D40, D42, D44, D45 | Held, in 1,090 acknowledged applies. Latency was not changed on purpose with a receiver away |
| D41, D43, D47 | Held in the nights. **Broken** by K |
| D46 | **Broken** by K, also in one night |
| D48 | Held |
| D49 | Held for 26 replacements. **Broken** by K |
| D50 | Held in `venue`, twice |
| D51 | Held for 154 changes of keys. **Broken** by K |
| D52, D54 | Held |
| D53 | **Broken** by K. Not otherwise exercised |
| D55 | **Broken** in 4 nights: `failing` outlasted its alarm (L37). None of 5,865 `protected` verdicts came while an untouched output had been silent for 2.5 s |
| D56 | Held, in part: alarms for cuts |
| D57 | Held. An age counts from a report's arrival, so it leaves out a slow link's delay |
| D58 | **Broken** by 3 and K |
| D59 | **Broken** in 67 nights: gaps near a power cut or a lost store are not in the show log (L7). The log of requests held |
| D60 | **Broken** in 4 nights, as above |
| D61 | Held for 43,684 answers. **Broken** by K |
| D62 | Held, in 59 nights on etcd |
| D63 | Held, in part: 505 acknowledged immediate activations. None was scheduled |
| D64, D65 | Held, in part: other sites' pages, malformed and large bodies, and 95 tries without an operator's token. No flood |
| D66 | Held against 10,180 replayed frames, three controllers without the show's key, and a grandmaster with none. **Broken** by K |
| D67 | Held: 3,000 forged packets at a wall socket, and a command from another user |
| D68, D69, D70 | Held, in part: damaged bytes, kills, full disks, corrupt stores, and disks from other racks |
| D71 | Held on 103 next mornings. Growth was not measured |
| D72 | Held: six native nodes were upgraded in turn from `1477d47` under patches, with keys and without. Only the restarts cost sound. A random night on the older build crashed its controller, and was not counted |
| D73, D74, D75 | Held in 5 nights |
| D76 | Held, in part: no stall cost a sample in lockstep |
| D77 | Held, in one night: three of four machines were killed in turn, two of which lost their disks |
| D78 | Only the demo's bad night was run, and it held. No clean machine was tried |
| D79 | Not exercised |
| D80, D81, D82 | Held, in part, with no systemd: one file, a start from its own disk, a listed spare, readiness and watchdog notices, no write outside its folder, no clock set, and sound through a restart of the controller |
| D83, D85 | Held, in part, in the `native` nights |
| D84 | Held, in part: six kinds of fault were each heard when due, and one that it cannot make was refused or listed. The warning of a late fault was not tried |
| D86 | **Broken** by 2. Held for a sound network, a missing querier, and a dropped mark |
| D87 | Held: in a running show it sent no Announce, no Sync in the show's domain and no load, and cost no sample |
| D88 | Held, on bridges with no PTP and a show with no switches |
| D89, D90 | Held: 1,500 patches within 128 KiB, a full disk and a slow one cost no sound, and the report showed the holes and held nothing |
| D91 | Held for sound: ffmpeg played all four announced legs bit-exact as the controller and the leader died. Pictures were not tried |
| D92, D95 | Held, in part, in `venue`: L24 on its own clock, and a sound server that dies or stalls |
| D93 | Held for all three profiles: domains, intervals, metadata, a stock follower, GET and no SET. A better stock clock was not followed in our own election |
| D94 | Held, in part, by the project's own bench: four takeovers behind ptp4l took 1.27 s at worst, with bit-exact sound |
| D96 | Held |
| D97 | **Broken** by 5. Held for packet size and time, timestamps, payload type, marks and SDP. The other points were not tried |

## After the fixes

The check's own program was run again at `cc1c9b7`, by one who wrote some of the fixes: ten nights with fresh seeds (63001 to 63010), 2,699 requests and 154 faults, on SQLite and etcd.
Its judge found no breach beyond the limits (L3, L4, L7, L10, L14 and L21). A few fixes came later still.
