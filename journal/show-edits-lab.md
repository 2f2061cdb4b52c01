# A lab for a show that changes

**The problem.** The lab built its hardware from one show file, and the evidence named nodes and streams by their place in
it. An apply adds, removes, renames and reorders them, and a node may boot with any file. The checker must still say which
samples belonged on which output, without trusting the product's idea of the show.

## Hardware

| Option | |
|---|---|
| Grow the plant when a file is applied | Lifelike, but the rig's rings, the sim's shares and the evidence are all sized at the start. Set aside on paper. |
| **Build the union of every file that the scenario names** | Indices never change, so old evidence keeps its meaning. Nodes know only what they are told. Chosen. |

The price is `corvane up --also`, and that a scenario cannot move a cable.

## Naming a stream

A node's own stream numbers follow its version of the show, so two nodes may disagree about what number 3 is. That is the very
bug to catch. So the lab translates at the edge, by SSRC, into the union's numbers, and a stream with another sender or
format is another stream. The test signal is made from the stream's lasting id, so a wrong stream cannot sound right. Two
planted wrong streams in `misbehaviour_test.cpp` break `play`.

Each version is written into the evidence at the controller's door, as [requests are](judging-routes.md), and not into the manifest.
So an apply made by hand is judged too. A foreign disk is made by playing another show in the sim, rather than by forging
bytes, so it follows every change of format.

## What the swarm found

Edits are drawn only with `--edits`, from a random stream of their own, so older seeds keep their meaning. About 70 of the
first 88 seeds failed, nearly all by mistakes of the checker.

| In the product | Mend |
|---|---|
| An apply re-added routes from the table that it expected, so a swap that was later refused took effect | its steps act only on what plays when their turn comes |
| For the same reason, it did not wait for a route that the file added or dropped, if a pending edit did the same | the step is always sent |
| An apply was answered `refused` by a receiver, though the show had changed | a step that no longer fits is left out |
| Requests queued on a first table were replayed on a later show's, which put a new route into an old scene | such a table is stored |
| The controller crashed, in two places, on a device that only a lost version had | it is nobody |
| A node that left the show did not report its last gaps | it does |

None played a wrong stream. The checker had to learn these, each of which makes it allow more:

- A node or stream is excused while a version that it may be running lacks it.
- A box that has never met a controller, or that the show does not have yet, has only its file.
- An old route that waits for its successor's stream is in no table, so an apply does not refit it. If its own stream is altered
  meanwhile, the output is silent until the successor comes, and the gap is reported.
- After a loss of the store, an apply that was never acknowledged may be undone.
- A switch that no acknowledged apply has added need not follow the grandmaster, since it is given no new key.

**Two narrowings of the workload**, both made after seeds had failed. A controller boots with another file only on a kept store,
after 4 s, on a night when everything starts with power. With no store and no node that knows better, it rightly takes its file for
the show, and the checker cannot follow a change that no request made. And a night with spares ends with one more apply of the crew's last file. A `replace` that was refused or superseded leaves the
spare without a place, and requests for it rightly wait for ever. That apply would hide a lost `replace` from the
count of pending requests, though not from `play`, which owes the spare's routes from the acknowledgement on.

## Results

On a machine that was busy with other work, so only simulated times mean anything.

| Run | |
|---|---|
| `swarm --edits`, seeds 3001 to 3500, 4001 to 4300 and 5001 to 5400, each on a later build | 3, 6 and 0 failed. 3, 0 and 1 were stopped for taking too long |
| `bench/show-edits --sim --latency-ms 4 --runs 2`, on Stenholt | the apply was acknowledged in 56 and 53 ms, and the spare played in 221 and 217 ms |
| `bench/show-edits --runs 3`, on Stenholt on the wall clock, later, at `439c1e0` | 0.295, 0.247 and 0.230 s, and 0.577, 0.644 and 0.604 s. No avoidable gap, and no promise broke |
| `bench/show-edits --show shows/club.toml`, in the rig at 100 ms | 47 to 53 ms, and 327 to 331 ms. One run in three broke `play` with 334 gaps. Its seed holds in the sim, and the cause is not known |

Open at that time, and [since traced](show-edits-swarm.md):

- An apply that drops a route may be acknowledged about 0.2 s before it stops, if an earlier edit is already waiting for its sample to
  remove it (`--edits --replay 4155`).
- Seeds 3007 and 4171 ran a route that the checker did not expect, around an altered stream. Neither is explained.
- The checker takes 20 s on a few seeds in a hundred, where a receiver is away through many edits and applies.
