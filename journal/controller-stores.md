# A controller with the wrong file, or the wrong store

**The problem.** The swarm booted a controller with another file only on a kept store, and ended each night with spares with one
more apply. [A review](changed-tests-review.md) found that both had been added after failures. `swarm --edits --stores` lifts both: a
controller boots at any time with an applied, older or never applied file, or another show's, on a kept, older, empty or foreign store.
It is a flag of its own so that the seeds which tests name keep their nights. It failed 13 of its first 200 nights.

## What an empty store does with its file

An empty store took its file for version 1 of the show, saved it, and gave it to the first box that reported with an empty disk. That went wrong in four ways.

| What the crowd heard | Cause | Mend |
|---|---|---|
| A box played the file's routes for a moment | The controller answered it before the other nodes had reported | No node gets other settings or a table until all have reported, or 150 ms after the first did |
| Every unpatched box played them for good | After the real show was fetched, the tables stayed those of the file | A table that has no version yet follows the fetched show |
| The same, after a restart of the controller | Only the running process knew that its show was a mere file | The store marks it provisional |
| Boxes fell silent, and stayed so until restarted | A controller with another show's file took every box with an empty disk | It takes none while one of its nodes is in service in another show. A box returns to the show of its own file |

Two shows that were never applied both have version 1, so something must decide between them.

| Option | |
|---|---|
| Never take a file for the show unless most nodes are heard | A plant that is mostly off on its first day would stay silent. Set aside on paper |
| The earlier wins | A controller has no show time when it starts. Set aside on paper |
| The one that more nodes heard at its start wins | Real nodes power up over minutes, so that count is one or two. Set aside on paper |
| A file always gives way to a node's version 1 | A rack that was tried out in the warehouse would take over the site. Set aside on paper |
| **A file gives way until more than half of its nodes run it** | Chosen |

If no node that holds the show can be reached, the file rightly serves as the show at the others, with no request. The checker could not follow that,
which was the reason for the narrowing. It now works out from the faults alone when that may happen, and where (`audit/first_files`).
It allows nothing if a node that holds the show can answer when the controller starts, so the first three faults above still break `play`.

## Spares

Without the last apply, a `replace` that was refused or lost with the store left requests pending for ever, and rightly. Excusing those would
also have excused an acknowledged `replace` that was lost. So the swarm's crew does what people do: it repeats a `replace` that was not
acknowledged (`insist`). It sends one only when its earlier files are in: one of those that came later could rightly remove the box. No request may be pending at the end.

## `superseded` for what took effect

| Case | Now |
|---|---|
| An apply that another followed before it was acknowledged | The later version builds on it, so it is acknowledged with that version |
| The last apply, retried after a loss of the store | The show's copy holds what the apply asked of each receiver. The retry proves that again, and reaches receivers that were away |
| A patch, retried after a loss of the store and a rename | Its names are looked up by `was`, if every receiver has taken it |
| An apply or a patch that something has since overwritten, retried after a loss of the store | Still `superseded`. Nobody can know whether it was ever proved |

A new outcome for the last case would have changed every client, and say no more than the reason does.

## Other faults that these nights found

- With an empty store, an apply took outputs from a receiver that had not been heard, and so a route, without consent.
- An apply that allowed every removal overruled an empty store in the milliseconds between a device's word of a later version and
  the first offer of a copy. It undid acknowledged replacements. This was first taken for the open case below, and a longer wait did nothing for it.
- An apply that altered a stream was acknowledged with no proof, if the receiver's route was not the one that the empty store expected.
- An apply that dropped a route was acknowledged while that route played on, waiting for the stream of the next edit.
- A receiver whose control traffic alone was cut made the show FAILING, with no alarm for as long as that lasted.

## Wrong guesses

- The false alarm of `corvane check` ([finding 3](audit-show-edits.md#findings)) looked like a question of order. It was not: an armed patch
  refitted the receiver's whole table to each apply that it had waited through, and so dropped routes that a later one had added.
- The first mend of that refitted the armed routes always. But a cue that is about to fire does fire, a few milliseconds before the apply reaches it.
- The crew first repeated a `replace` from its own file, which a show that had begun from another file could refuse for ever. The real command builds on the running show.

## Results

Fresh seeds of `--edits --keys --stores`. They include failures of the clocks, which have nothing to do with stores.
The aim of well under 1 in 20,000 was not reached. Each mend shifts a night's timing, so a seed that now passes is no proof that its cause is gone.

| At | Nights | Failed |
|---|---|---|
| `f57b218`, with only the first and third mends, and no foreign files or stores | 3,315 | 54 |
| `d40ebe7` | 6,660 | 20 |
| `aa992f3` | 3,990 | 2 |
| `8099b47` | 5,850 | 8 |
| `5f002f7` | 1,650 | 1 |

## Still open

- **An apply that is acknowledged while every node that holds the show is out of reach outranks that show.** It builds on an old store's show, or
  on the controller's file, so it can undo an acknowledged `replace` (273120105). It waits for most nodes, for 5 s from the first report, which makes that rarer and no more.
- An apply that was acknowledged with no show time can lose to an earlier one, if the controller restarts before there is any. `--armed` 256640012 showed it at `cc3ebce`.
- 334580039 plays wrong content for 340 ms. A sender boots on a foreign disk, with a file in which a name has gone to another stream.
- Not traced to the end: 343600022 (a request stays pending), 334520053 (one picture after its route, as another show's controller takes the box),
  and with `--armed` 276540005 (`keep`: a recall finds no scene) and 296120002 (one gap reported twice).
- The checker took over ten minutes on 313720014.
