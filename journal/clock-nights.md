# The clocks' last nights

Model-labelled, with no second reader.

## Stricter quorums

Both were built, and are kept in [experiments/stricter-quorums](../experiments/stricter-quorums/).

**KB13: a quorum also needs most of the first voters** (`first-voters.patch`). The show began with one grandmaster, and an apply added a backup and a witness.

| Night | Without it | With it |
|---|---|---|
| The first grandmaster's half is cut off, on older disks and the old file. 12 seeds | Both halves lock in 2 | The other half locks in none, so the false lock is gone |
| An apply retires the first grandmaster. The second night has every node on | Locks | **Does not lock** |
| The first grandmaster dies and is declared off. The second night has the rest on | Locks | **Does not lock** |

Five of the seven `AddedVoters.*` fail too. So it mends that island, but a healthy second night loses its lock, and it was not kept.
It does nothing for an island with empty disks and a file that names no controller, which is a healthy first night to every node in it.

**KB14: over 16 voters, a quorum leaves room for one copy** (`room-for-a-copy.patch`), so 17 voters need 10. Neither half of the known night then locks, and the three load-ins of `OneOfManyVoters.*` still do.
But an honest 9 of 17 loses its lock, which `status` promises: `ACopyOfAVoter.CastsNoVoteOnAnotherSwitch…` fails, as does the first assertion of the expected failure.
To keep it, the plan, the forecasts, the alarms, the rule for edits and the checker must count so too. It leaves out declarations, and two copies would still lock both halves.

KB23 had no new attempt. Its stamps are those of a sound long cable, which must lock: see [the two earlier ones](look-alikes.md#tried-since).

## Mended

[581001426 and 9000749](bugs/bug-check-blamed-a-lock-on-a-kept-pulse.md) were the checker's. [A recovered backup](bugs/bug-recovered-backup-took-over-late.md) takes over in time.

## Traced, and not mended

| Night | Breaks | Cause |
|---|---|---|
| 581000488 | `election` | In a stock election, the backup learns an acting leader's time for 1 s over a delayed path. Another acting leader wins after 0.76 s, and the wait begins again. A wait of 750 ms [was tried](bugs/bug-recovered-backup-took-over-late.md) |
| 581001942 | `election` | The backup's clock is not set, and its path has a delay of 1.3 ms both ways. It does not lead with a time that may be over 1 ms out: [the safe answer](look-alikes.md) |
| 580002821 | `election` | The same rule, under jitter: the backup knows its rate only to 20 ppm |
| 580000189 | `election` | Probably the same. The backup restarted on an empty disk with one cable cut, and 150 ms of jitter on the other |
| 543000079 | `align`, 110 µs for 0.2 s | A rack starts just after the leader's bad stamps end. It begins with its blue switch, on another course than its red one's |
| 580001005 | `align`, 64 µs for 0.2 s | The leader's noise has ended. Clocks leave the common course at full speed, some a pulse before others |
| 340009630 | `align`, 23 µs | Two times meet under 50% loss. Two switches turn back towards the former time for a moment, while the next slews on |
| 580000697 | `align`, 52 µs | A delay one way that was there from power-up ends. Two racks that had fired together begin to slew a pulse apart |
| 900007748 | `status` | A declaration lapses in an outage of 1.25 s, where the checker allows 1.5 s. Probably the witness's lease to an acting leader takes the rest of its 2 s. With a second `declare-off` the night passes |
| 877000043 | `status` | A false alarm. Two voters restart from a file with other voters, out of a controller's reach, and rightly cast no vote. With the show's own file the night passes. The evidence does not give a file's voters, so no narrow rule can be written |
| 320002102 | No lock at the end | A false alarm of the swarm's. Voters are left as spares with no place, after refused replacements, and the rest are no majority |
| 320001986 | `rejoin` | A rack 11 steps deep has a bound of about 430 ns. It says `holdover` for 34 ms as its path changes, 5.7 s after a blackout. Why the path changed was not traced |

In the four `align` nights the racks say `unlocked`. No fix was tried: the clocks would have to agree on when a slew begins.

## Two leads

**No hang.** With 85% of switches made transparent, all of 250 nights from 612000000 ended (`--harsh --sick-leaders --asymmetry --unseen-delays`). The slowest took 72 s on a busy host, against a few for most. Seven broke `align`, and were not traced.

**Bad stamps on the last grandmaster** were no worse than on `f7a7247f`. The lead's own scenario was not kept, so this does not refute it. We gave five devices 8 s of errors of 2 µs, 10 µs, 100 µs and 1 ms, with 12 seeds each, behind both kinds of switch.
Each build broke `align` in 2 of the 96, at 10 µs behind transparent switches.
