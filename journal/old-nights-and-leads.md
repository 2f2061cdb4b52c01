# Old nights and leads of the control plane

Model-labelled. Each night was played again on a build of its own day, since a seed that passes today may only have drawn another night.

## Nights

| Night | What was seen | Verdict |
|---|---|---|
| 820000147, `--mixed --two-stores` | A rack played at another latency than others, unmarked | It fails at `89974eec`, and passes there with only `34d3e0b1` added. One side of a fork had taken a change of latency back 20 ms before, and the mark ended before the echo did. Mended by that commit |
| 820000060, likewise | A retried mute ended `superseded` | **Not reproduced.** It passes at `235e74df`, `91a394da`, `2782b2f4`, `cf6a730e` and `89974eec`, which span the day of that run. The tree that failed was probably never committed |
| 790001335, `--mixed` | It did not end | No hang. It draws an hour's cut, so it lasts 3,737 s. It took 5 minutes of processor time, and passes |
| 792000499, with `--two-stores` | It did not end | No hang. For 108 s the sim's crew tries up to 259 open requests 20,000 times a second, and the leader compiles a show for many of those tries. It took 2 minutes, and ends with an apply that asks for `--switched-off` |
| 581000699 | An apply with no remedy | [Mended](bugs/bug-removal-waited-with-no-remedy.md) |
| 581001146, 581001812, 710000428 | A request is pending at the end | Each reply names a remedy that the sim's crew does not follow: `show keep`, `box replace`, or the absent box. We did not check that following them ends these nights |
| 640006950 | Likewise | It now ends on a restore that is armed and waits for its sample. Why so late is not traced |
| 1410000708 | Likewise | It passes, and was not traced |

We first looked for a deadline that is never cleared, which on a rack would be a busy loop. All eight samples of the stack were in the crew's calls, and printing each try showed true time going on.

## Leads

| Lead | Verdict |
|---|---|
| An unmute does not wait for a new WAV file or card input | [True, and mended](bugs/bug-unmute-sounded-a-former-file.md) |
| A fork drops a mute that no store has saved | [True, and mended](bugs/bug-later-show-dropped-a-waiting-mute.md) |
| `deploy` misses a rename back to a first name | [True, and mended](bugs/bug-deploy-missed-a-rename-back.md) |
| A later delay of 0 is lost under a stuck apply | Ruled out by `WithKeepersAway.ADelayOfZeroThatFollowsTheirPendingApplyStands`, for a route's delay and a device's |
| A revert succeeds to a missing input | [Mended earlier](bugs/bug-revert-to-a-missing-input-cut-the-sound.md) |
| `may_have_ended` is dropped, and `box adopt` knows a retry by its names | [Mended earlier](bugs/bug-sheets-retry-dropped-may-have-ended.md) |
| Deleting the tokens file revokes nothing | As the manual says: it shuts everyone out, and revokes nobody for good. A demotion beside a broken line was not tried |
| A restore onto blank boxes starts stopped WAV loops | Not tried |
| A controller that an apply had removed takes the lead | By reading, it can. Its patches are in the shared store, so its answers are true. To refuse would leave a plant with no leader when an old store lacks the apply that added it again |
| A woken leader's `/health` is seconds old | By reading, it is, and it says so in `age_ms`. Open |
| A rack on an old disk plays 20 ms at an old gain | Not reproduced. By reading, levels are set with no ramp as a silence ends. A gain that was still `pending` would sound so |
| An older sheet patches a guest's stream of the same name | Not tried. A sheet names streams, and has no other way to tell them apart |

## Left as they are

- **A controller that restarts on a full disk** gives no confirmed backup. The command ends, and both of its remedies work. To confirm a table with no saved session would be a second way to attach a rack.
- **A keeper that knows of a later table than any that is left** silences the device at each start. The device's log says to start a controller, which ends it. The keeper cannot tell this from an old disk.
- **Night 84100053** is [a start that is 0.16 s late](bugs/bug-forced-version-delays-a-start.md), and no lost route.
