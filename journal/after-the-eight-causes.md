# Where the eight causes left us

All of this is model-labelled. The runs shared 32 cores with builds and tests.

## Fresh nights

The aim was 5,000 mixed nights, 5,000 plain ones and 500 with two stores. A mixed night took about 10 s of a crowded core, and time ran out.
They ran at `491967ed`, each once, in batches of 25. [The table](../docs/reference/promises.md#known-failures) counts the batches that ended, and every failure, also in a batch that was stopped.
The table before it had 1 failure in 10,000 plain nights from 552000000, and 7 in 1,000 mixed ones from 582000000.

| Seed | Sorted as | On `a2dd138d` |
|---|---|---|
| 710000658 | `wrong`: a route that nobody asked for | the same |
| 710000428 | `wrong`: a new box plays at 200 ms, where the show has 4 | passes, though it may draw another night |
| 730000027 | `wrong`: the show changed with no accepted request | likewise |
| 730000136 | `wrong`, only because the swarm drew a file in which no node votes | not run |
| 710000248, 710000414, 720000495, 720001745 | `late` | not run |

None is traced. All but 730000136 are expected failures. So is 103120270, an older seed that now loses one packet, and reports it.

## Earlier cases

Of 27 new cases, 26 pass. The other is a feed on another grandmaster, which now has its alarm but still drifts into silence.
Of 231 older ones, 216 passed on a crowded host at `16de2a86`.

| The other 15 | |
|---|---|
| 6 | cannot be set up under the new rules: three wait for a second store to take over, two for sound from empty disks, and one adds a voter |
| 3 | failed before too |
| 2 | passed when they were run again on a calmer host: a change of address on red, and a stopped loop |
| 2 | have limits in time, and were not run again: an oversized show, and scenes at a wide receiver |
| 1 | was run with the test signal on, which it forbids |
| 1 | has the seed 103120270 |

## Size

`src/control`, `src/api` and `src/patch_files` were to grow no larger. They grew by about 500 lines, or 1.4%.
The early cues, the waiting patches, the missed swaps and the passing on of receipts are gone. But three rules need more than they replaced.
The server still runs a restore's steps, and now tracks whose each mute is. The keepers' record is new. So is the test of a late retry against later requests.

## What went wrong in the work

Each change to a shared header cost every other tree a rebuild, so for an hour the machine did little but compile, and the whole suite first ran late.
It then found about 20 unit tests and 35 others that the new rules had broken. Few were faults of the product, and one of those was a camera's converter that had been made too lax.
