# What the swarm found in the rebuilt control plane

Each failing night was traced through its evidence: the controller's replies beside the receiver's `table-step` records. The causes are model-labelled.

## An apply and a later change

A receiver misses an apply, and a store that lacks it changes the same output. The apply then arrived and undid that, if it had consent there, or if the change was a removal.

| Option | Verdict |
|---|---|
| Mark the outputs that the apply found free | The first design. It says nothing of an output that had a route, and silence looks untouched |
| Compare with what the apply found there | Not built. A patch of the same source, or a removal from a silent output, changes nothing that can be compared |
| Search the receipts for later ones | Not built alone. The leader's drafts lack closed receipts, so its outlook would differ from the table |
| **Each output carries a tag of the last request to patch it, and one for its delay. The apply lists the tags that it knew** | Chosen. Any other tag came later. It costs 10 bytes an output, and a recall now rewrites silent pages too |

Tags alone were wrong twice. A table that goes back has tags from before the apply, so the apply also records the mirror's version (9300115).
And an apply that has ended has no list, though a table on a lost disk may lack it (8100190). There, and at a receiver that the apply had not heard, show time decides.

## The product's other bugs

| Seed | What happened | Fix |
|---|---|---|
| 8700748 | A version cut a stream out of a scene, since the outlook had wrongly foreseen which streams the table would have | It names every stream that a queued entry can bring |
| 8300065 | Edits that one side of a fork had read ran on a table from the other side. Then a reset ran a second time | The end of a fork drops those entries. An apply that the other side has taken waits |
| 8600099 | `show keep` waited for an apply that could not commit until the fork had ended | It supersedes that apply |
| 8300427 | A keep waited for a receiver to fall silent that had been added again | That part is superseded |
| 132 | A receipt listed receivers that the retry lacked, and nothing looked at the request again | It is reviewed |
| 8400476 | An apply was acknowledged while the mirror still had the replaced route, which a blank disk then played for 3 ms | It waits for the mirror |
| 41100015 | A sender changed its stream while its receivers' version waited behind recalls | Such an apply waits for the scenes |
| by reading | An apply whose route played already did not wait for the recall that was about to remove it | It waits on every output that its file changes |

**Tried and removed.** For 41100015, a receiver played a draft with the waiting version's streams. It could not follow a stream that is born again, and mended one night of four.
For 8800058, a starting rack with an open swap waited for show time before patching. `RouteSwarm` then found an output gone silent, so that was no cure.
The cause: cues that had waited for show time made the table new in the rack's first turn with it, so the swap waited for one more packet of a stream that had long come. Now it does not.
Ending the swap before show time mended the night too. But a fixed timing night, 1700200140, then came out differently, for a reason that was not traced, so that was dropped.

**9000749 is a true lock.** The grandmaster's links flap, and are down from 19.884 s. `amp-2` gets its cables back at 20.109 s, and at 20.119 s locks to a switch that is still locked.
Locked clocks agree within 42 ns all night. The checker counts from when the rack itself last had a path to a grandmaster, which is never. Its rule was left as it is, so the seed still fails.

## Requests left pending

We expected bugs of liveness, and three were. In nearly all the others `pending` was true: a spare had no place since files came out of order, or a removed box was dead, or spares had replaced most keepers.
Each reply said what to do, and the sim's crew never did it. It now does, 5 s after the last fault and only if a request still waits, and names as switched off only what truly is (`lab/sim/box_round`).
So the counts below are not comparable with earlier ones.

## False alarms

Seed 41100168's wrong content was the laboratory's: it read a file that differed only in its venue as written for a later show. In 6400670 the checker took a retry, read after a swap of names, for the try that the table had run.
88200084 is a documented limit that the checker did not know. Those and the other false alarms that were mended are named tests in `tests/CMakeLists.txt`.
Seeds 1910000046, 1910000257 and 1910000271 passed before any of this, and were not traced.

## Fresh seeds

Each run once, on successive builds. A cell is failed nights of all, and the first seed.

| Build | Plain | `--edits --keys` | `--harsh --edits --keys --armed` | `--edits --stores --names --copies --splits` | `--edits --stores --forks` |
|---|---|---|---|---|---|
| Before | | 1 of 400, 7200000 | 1 of 300, 7100000 | 9 of 400, 7000000 | 10 of 200, 41100000 |
| Tags, and the crew's round | | | | 7 of 600, 8100000 | 3 of 300, 8000000 |
| `9bff83d7` | | | | 2 of 500, 8200000 | 7 of 500, 8300000 |
| First fixes of forks | | | 0 of 300, 8500000 | 4 of 600, 8400000 | 5 of 400, 8600000 |
| `970401d2` | | 2 of 600, 8800000 | | 4 of 800, 8700000 | 1 of 400, 8900000 |
| Just before `005486bf` | 2 of 1,000, 9000000 | 1 of 400, 9100000 | 0 of 150, 9200000 | 1 of 400, 9300000 | |
| With the last two fixes | | 0 of 200, 9600000 | | 0 of 400, 9400000 | 0 of 200, 9500000 |

**The goal is not shown.** It asks for 29,000 nights with under one failure in 2,000. The last full row has 4 in 1,950, and two bugs that lost a route were mended after it.
`tests/bugs/rare-nights-lose-sound-or-lock/run` lists the seeds that still fail.

Before the plane was rebuilt, at `a1fd616`, 28 of 35,000 nights failed, and about one in a hundred with `--stores`. With `--stock --voters --sick-leaders`, 26 of 1,500 did.
