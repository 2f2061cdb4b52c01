# Promise check 12

Model-labelled. An independent record of clients and sound on real processes, under load and faults, after nodes were made to wait, refuse or be silent.
**It found no wrong sound, lost change or changed outcome on the last build.** The host's load was 25 to 200 on 32 cores.

The judges that ran name 80 of the 252 promises. On `491967ed`, 75 held, 5 broke in known ways, and none broke newly. The other 172 were not reached.
"Held" means that no judge that names it found a breach. The five are B4 (L3 to L5, L21), B8 (L10), B10 (L14), D59 (L7) and D101 (`stuck-apply-stops-a-racks-scenes`).

| Code | Run | Clean within the limits | The others |
|---|---|---|---|
| `9545fbf9` | 28 nights | 24 | Three had the judge's old NMOS rule, and one of those a false alarm of `corvane check`. One never began: its first `status` failed |
| `89974eec` | 8 nights | 7 | A retry that a lock stopped was `superseded`, as documented |
| `491967ed` | 28 nights, with 7,160 requests and 457 faults, and 3 show days | 30 | A late withdrawal was `superseded`, as documented |
| `491967ed` | 21 trials on installed nodes | 19 | `keepers_off` and `half_a_request` |
| `491967ed` | 35 nights of the outside audit | 34 | `sim club 5` |

## New trials

| Trial | On `491967ed` | On `a2dd138d` |
|---|---|---|
| A restore across a change of file or sender, with the controller killed at each step, on kept, old and empty stores | 12 rounds held, and lifted no later mute | Not run |
| A restore with a rack off, and then most keepers | It names its step, and lists just the outputs that are silent | The saved file played on today's routes, and 12 dB too loud |
| A rack on an old disk, on an empty one, or after a missed latency, with no controller | Silent | It played old routes, a muted output, and the old latency |
| A rack or a whole plant on its own disks, with no controller | It plays within 5 s | Not run |
| A retry after a lost store | It waits, keeps its outcome, and undoes nothing | Not compared |
| The disks, stores and backup of `a2dd138d`, with keys, on SQLite and etcd, together and each alone | Whole: 73 listed rows and 7 outputs | |

A restore across a change of a card's input was not tried. Nor were `gear`, `venue` and the native nights.

## What was traced

| What was seen | Cause | Now |
|---|---|---|
| An NMOS activation silenced outputs beyond the crew's channels | The new rule: it ends what its receiver's own activations patched | The judge allows that, and still forbids it on the crew's routes |
| `corvane check` blamed a removal after an armed recall | Show time went back an hour between them. The rack was right, and `a2dd138d`'s checker says the same | A known issue |
| Gaps after a restore | Two separate plants had them in the same second, on every stream, at a load of 200 | Gaps and wrong sound are separate verdicts |
| `keepers_off`: a patch waits for an apply | A race decides whether the apply is `pending`. When that is forced, `a2dd138d` waits too | Already a known issue |
| `half_a_request`: a scene's save ended `superseded`, without one rack | After a lost store, a client patched that rack before the retry came. The new rule asks for this | The trial still demands `acknowledged`, so it can fail |
| A withdrawal was "superseded by nothing" | A receiver had switched, which the manual allows | The judge still says so |
| `sim club 5` lacks 3 packets | A keeper had silenced an old disk, and these were its last before a power cut, too late to be reported (L7) | The outside audit excuses only reported ones, so `make audit` fails that night |

The judge now excuses stale sound only on an old disk that no grandmaster could have told. That caught 1.4 s of old routes in a night of `9545fbf9`, which had no keepers' record.

Our first restore trial read the log from its start, and so killed the controller only after each restore had ended. It now prints the step that it hit.
Our first retry trial demanded `unavailable` where a box in reach remembered the right outcome.
