# Promise check 8

A check of the show day's new requests against [the list of promises](../tests/audit/promise-list.md), by a model that wrote none of the code. Every verdict is model-labelled.
Every node was its own process, but for the nights in the sim. Results rest on what clients sent and got back, and on the recorded outputs. `corvane check` was a second opinion.

**It found eight bugs. One played the wrong sound, and one gave a false lock.** Six are mended, and the false lock is mended in part. Two [limits are bugs again](look-alikes.md#checked).
Six builds from `bc9d266a` on were tried as fixes came. On the last two, 22 days gave no wrong sound, lost change or changed outcome beyond the limits. The host's load was 60 to 145 on 32 cores.
**[The last pass](#after-the-last-fixes) found two more, which are open:** an out-of-date backup, and 2 ms of noise in a native rehearsal.

| | Runs | Had |
|---|---|---|
| New: [show days](../tests/audit/README.md#the-promise-check), seeds 99101 to 99171 | 64: 5 on etcd, and 6 on installed nodes and the wall clock | 30,204 requests, 1,122 faults, 939 failovers, and 3,252 timed mutes of an output |
| The earlier kinds of night, seeds 99001 to 99039 | 13, of which 3 on the wall clock; and 20 of clocks in the sim | 3,226 requests, 358 faults |
| Trials of stores under load | 10 | 2,668 requests. All held |
| The outside audit, in the sim | 4 | All held |

## Bugs

| What happened | Needs | Promises | Now |
|---|---|---|---|
| A refused sheet was carried out by a late copy, in about half the days. One kept its labels though it was refused | A lock that is taken off in between | D26, D29, D161 | Mended |
| A restore's `superseded` became `refused` | An armed scene | D29 | Mended |
| A restore left a scene with one of its three receivers, and a recall of that was acknowledged | A recall that is armed amid the restore | D33, D162 | Mended |
| Old labels were listed with no mark | An old or empty store that hears nobody | D58 | Mended |
| `corvane check` blamed a restore that took a backup source away | A backup that was set just before | D60 | Mended |
| An edit took effect after an armed recall that it came before. Only `corvane check` saw it, and we first took it for a false alarm | A failover at a receiver that was cut off | D22 | Mended |
| Locked clocks were 1.43 µs apart | [A delay that ramps in and then turns](bugs/bug-delay-turns-after-a-ramp.md) | B7 | Mended in part |
| A short silence after a power-up was not reported. Only `corvane check` saw it | The first source is cut off, and the backup starts just then | B5 | `wait-for-a-backup-is-not-reported` |

## What is promised of the new work

*Held* means on the last two builds, on a plant of seven devices. A breach that a limit admits is a breach.

| Promise | Result |
|---|---|
| D130: either source is enough, and the backup stays until a revert | Held, but for power-ups (L3) |
| D140: a mute within 100 ms, on one network too | Held. No store was slowed, and the time runs from the first reading of rig time after the request |
| D141: settings are kept, ramped and bit-exact, and follow a spare | **Broken** on a lost disk with no controller (L21). Earlier, an output that was set to -6 dB played at 0 dB for 2.7 s. Otherwise held |
| D142: locks, and `keep_delays` | Held |
| D143: a tone's level and end | Held. Its alarms were not judged |
| D1, D44: each receiver's own latency | Held, but for L21 |
| D160 to D162: labels, sheets and restores | Held, for one form of sheet. Renames, wholly blank plants and damaged backups were not tried |
| D108: tags on every packet | Held against the forger of `venue`, on two earlier builds. Half the days had keys |
| D110, with batched sending | Held in four of six native days, over all builds. In the others the host stalled for longer than the latency |
| B4, D59 | **Broken** after power-ups (L3), and near power cuts (L7) |
| B8, B10, D14, D46 | **Broken** on earlier builds within L10, L14, L17 and L49, which stand |
| D150 to D153: `what-if`, alarms, guests and OSC | Not judged |

## What else went beyond the judge's limits

| Nights | What | Cause |
|---|---|---|
| `day-native 99118`, `99169` | `corvane check` found lost packets. The second also had unreported gaps and a change of leader | The host stalled for 0.46 and 1.5 s (L2) |
| `etcd known 99015` | For 4 s, routes were listed under their streams' earlier names. A device was in `holdover` for 6 ms | A lost store that could not hear the latest show, as in L49. A handover while a device was off, as in L17 |
| `sqlite mixed 99011` | One listing lacked a route | Within milliseconds of an armed swap whose stream an apply had just removed. Not traced |
| `day-sqlite keepers 99131` | `corvane check` blamed the labels after a restore | The next build's checker passes the same evidence |

## The new judge

Each output is a register for each of its settings. A restore writes whatever each register may have held when its backup was taken.
Each millisecond of sound is decoded to a source, gain, polarity and lag, or a tone, or silence, and must be something that the registers may hold.

We falsified a clean record in 14 ways, such as dropping its reverts or dating its mutes earlier. It caught 13 on that night, and `keep_delays` only on a second.
Its first two nights had faults of its own: it read samples as unsigned, and left two outputs out of `mute '*'`.
It is lax in four places. It allows either order for overlapping requests, excuses 2 s after a power-up, leaves the reports of gaps to `corvane check`, and judges no switch to the sample.

## Are the changed tests as strict?

By reading only.

| Change | Verdict |
|---|---|
| A recall is not judged at a device that did not settle it (`45e37ed9`) | **Looser,** and wider than its comment: it asks for no routes, and not for no outputs. No sound can hide there |
| A restore may be heard at the quieter level (`51e916cc`) | **Looser,** and wider than the manual: it covers outputs whose source stays, for as long as the restore is pending. Louder still fails. Neither change has a planted violation |
| `test_deploy.py`, `test_library.py` (`2439ca36`) | Stricter, though the clip's end need be heard in only one try |
| `test_takes.py` | Slightly looser: a change is due from the host's time after its acknowledgement, which is later. The rest is as strict |
| `show_keys_test.cpp` (`15922470`) | Stricter by five keys. It exempts `backup_sdp`, which no test names |
| Three expected failures became tests (`41ec0157`, `1082d213`) | As strict, though the turning delay now has 12 seeds at each of two rates, and had 40 at one |

## After the last fixes

At `b335d993`, with fresh seeds from 99301: ten days and seven earlier kinds of night, with 6,650 requests and 312 faults. Three were on the wall clock. Ten more were of clocks in the sim.
All but `venue` had their disks in memory. That night could not start there, and was played on a disk.

| Broken beyond the limits | Night | What happened |
|---|---|---|
| D58, D162 | `day-sqlite keepers 99301` | `backup` succeeded while the controller had an older store and was cut off. Restoring that file brought back old labels and an old latency. `backup-from-an-old-store` shows it |
| B1, D5 | `native mixed 99319` | Two applies each removed a WAV stream, and its outputs sounded about 2 ms of noise, with peaks near -18 dBFS. No stall was over 41 ms. Probably the sender falls back to the test signal before it stops. It is not traced, and has no small case |

`corvane check` passed both nights. In the others only these broke, within their limits: B4 (L3 to L5), B8 (L10), D14 (L17) and D59 (L7).
The delay that ramps in and turns gave no false lock on 100 fresh seeds, and at worst 897 ns.

The guide's test failed once during the check, on an earlier build and a busy disk. In lockstep its controller reached the devices only after 2 s, which broke `play`. That fits L39.
