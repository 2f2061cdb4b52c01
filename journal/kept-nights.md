# The kept nights that lose sound, elect late or echo

**Problem.** Nineteen kept nights broke `play`, `election`, `align` or `status`, and most were not traced. Each was read from its evidence, and from a trace of every clock's estimate and course.
Model-labelled, with no second reader. The swarm now sorts any echo between joined outputs as `wrong`.

## Mended

| Nights | Cause |
|---|---|
| 641000404 | [An aged estimate](bugs/bug-aged-estimate-parts-outputs.md) |
| 543000079 | [A slew from a proposal](bugs/bug-slew-from-a-proposal.md) |
| 580000697 at 29 s, and the fresh 5200115 | [A kept course](bugs/bug-kept-course-parts-neighbours.md), and [a starved link](bugs/bug-starved-link-carries-no-course.md) |
| 551001441 | [A sender that moved alone](bugs/bug-output-falls-silent-after-its-sender-moves.md) |
| 581001942 | [A provisional time sets no clock](bugs/bug-backup-never-continues-a-provisional-time.md) |
| 720000495, 900007748 | [A declaration lapsed too soon](bugs/bug-declaration-lapses-in-a-brief-cut.md) |
| 900006280 | [A false alarm](bugs/bug-check-forgets-a-senders-lack-of-time.md) |

The earlier guesses for the three echoes were wrong: none needed clocks to agree on when a slew begins.

## No answer keeps every promise

| Nights | The node sees | The other night that looks the same |
|---|---|---|
| 580002821, 582000940, 580000189 | The only grandmaster in reach has no clock set, and stamps or jitter of 0.2 to 150 ms. When the 2 s are up it knows the rate to 20 ppm | The noise lasts, and to lead [parts the outputs](bugs/bug-guessing-grandmaster-parts-outputs.md) |
| 31410281, 99501056 | A sender that was just renumbered | Another output [sounds in the old place](bugs/bug-rare-nights-of-a-stock-election.md). These two were not traced again |

## Traced, and open

| Nights | Cause |
|---|---|
| 65, saved: an echo of 34 µs, marked | It is the night that was kept as 32 and 63, under a third of loss on every host. It broke `align` on 10 seeds of 100 before these fixes, and on 7 after. Those seven were not traced again |
| 580000697 | With all the fixes it echoes by 45 µs at 15.9 s, just after a grandmaster dies. That moment is not traced, and we do not know whether a fix or chance brought it |
| 560000124, 580002574, 771000046 | A leader listens for 1.2 s after a silence or with an empty store, where the checker allows 1 s. A shorter wait was not tried |
| 992000011 | A blank rack's version is behind three recalls in its mailbox, 200 ms apart. To let it pass would change the order of requests |
| 710000248 | A dead source is given a backup. The patch switches 2 ms before that stream's first packet, and the checker owes those 2 ms. The output was silent before, so a later switch would gain nothing |
| 641001246 | The preferred grandmaster starts 0.1 s after a `declare-off`. It cannot tell that from a restart on an older disk, and rightly refuses the order. It then leads, so no quorum renews the order. The holder could keep the lead, which was not tried |

340009630, 581000488 and 77400233 pass, as they did before these fixes. Only the last has a mended cause.
2100000504, a gain that was lacking for 38 ms, passes since these fixes moved its timing, and has left the list. Its cause is not mended.
What 340009630 showed remains: with its duration set back to 30 s, `tests/cases/swarm/580000697-scenario.toml` echoes by 30 µs at 14.3 s, where one switch hears a new leader a pulse before its neighbour.

Of 21 other `--mixed` nights that earlier pages list, 17 pass. 580000189 is above. In 560007154 a stock election's only grandmaster never leads while its only cable flaps six times a second, since it listens anew at each return.
560002462 ends while clocks slew, and 710000414 with one rack in holdover. Neither breaks a promise.

## What was tried

| For a course kept under a leader with a large error | Result |
|---|---|
| Always rank it as poor | It mends 5200115 but not 580000697. A takeover in Stenholt on transparent switches lost 6 packets at each rack, probably as every clock sent courses |
| Rank it so if the leader is heard over 5 µs away | No gain on night 65's hundred seeds: 7 either way |
| Over 100 µs, and a wider doubt in telling a move | It mends both moments. Chosen |

For the declaration, a clock first renewed an old copy only under a grandmaster whose path held the same one. Taking a fresh copy from a neighbour, as any clock does, needs no such rule.

## Fresh nights

With all the fixes, 250 plain nights from 5100000 and 220 `--mixed` from 5400000 and 5500000 had no failure, and no bound was exceeded.
With most of them, 500 harsh nights were judged at 8 µs in place of 20.8: nine broke `align`, against ten before. So the fixes mend their causes, and do not lower the rate of small echoes.
