# The control plane, rebuilt

The old design's last commit is `c984229`, release 0.1.0, in `src/routing/`. Its pages are [routes](routes.md),
[last-words](last-words.md) and [retries](retries.md). [docs/routes.md](../docs/design/routes.md) and
[docs/live-show.md](../docs/design/live-show.md) describe the new one.

## The problem

226 of the journal's 509 bug pages came from that design, and a quarter to a half of the latest were made by fixes. The
controller wrote every table, and after a lost or old store it inferred, from contents, clocks and head counts, which copy
was the later. Two situations often looked alike. Two controllers on separate stores also outbid each other for ever, and
both said PROTECTED. One edit took 652 ms with 256 scenes, and 44 ms with none, since a table travelled whole.

## The options

| Option | Why not, or why |
|---|---|
| Go on mending | It had stopped converging: ten open bugs played the wrong sound or lost a route. |
| One replicated log | Crews patch with most of the plant off, and Raft assumes that no disk goes back. |
| The receiver alone | A rack's routes would die with its disk. |
| **One writer for each record, and a second holder that is needed both to write it and to use it** | Chosen. Its core rules are small enough to [search exhaustively](../tests/models/README.md). |

A first implementation kept both designs side by side, and reached 20,000 lines. This one replaced the old outright.

## Where the rules changed

| Rule as modelled | As built | Why |
|---|---|---|
| A scene's request without a ticket lists every live receiver. | Those with no part get a receipt but are not listed, and are waited for only until they fall silent, after 190 ms. | A rack that had just been switched off kept every scene `pending`. An unlisted receiver never runs a retry, so this is the model's "left out because silent", judged later. |
| A removed receiver's entries end `superseded`. | Only if it has been live, or the client has a ticket. Otherwise `unavailable`. The outcome goes into the register. | On an old store, an unheard receiver may have acknowledged them. |
| Leaders are told apart by their stores' ids. | Also by each having committed since they met. | A copy of a store has its id. Only one of two controllers that do share a store can commit. |
| A beacon shows a running leader. | Its claim is encrypted, and must echo a recent one of the listener's. | Any box can forge a beacon, and a recording would have kept a controller standing by. |
| A request is known by its id. | By its id and a digest of its contents. | A refusal leaves the id free, as before. |
| Patching needs no keepers. | Without them, an edit waits until its stream's sender is heard, unless it is an emergency. | A receiver that missed a rename agrees with an old store about the name. |
| The higher stamp wins. | If both copies were lost and an earlier one returns, the store's wins unless it has proved old. | That is outside the fault model, but the old design's tests required it. |

## What it costs users

| Change | Cost |
|---|---|
| Tickets replace the marks that five devices kept. | Without a ticket, a late recall can run if the store is lost and only receivers that missed it are heard. The command line makes one more round trip. |
| An outcome needs every receipt. | After a lost store, a retry is `pending` until its receivers are heard. It was sometimes answered by a neighbour. |
| An old store forgets its entries. | A `pending` request can become `unavailable`, and must be sent again. |
| An unheard receiver may fill its own link. | After a lost store, a new stream on a trunk that it shares waits for it, even in an emergency. An unplugged rack and one that plays unheard look alike, and only waiting is safe in both. |
| Applies need most keepers, and forks wait for the crew. | See the changelog's upgrade steps. |

## Wrong guesses

- A moved scene first pushed every later one back by the same amount. After two seconds without a leader, a new recall switched two seconds late.
- Boxes report once a second, so a new leader took that long to learn the show. It now asks them.
- The size. The aim was 10,000 lines and the limit 13,000. **That was missed**: `src/control` has 17,000, and the old plane had 16,620.
  The leader has 5,070, the show 4,380, the table 4,320, and what they share 3,230. `src/migration` adds 680. No file has over 600.
  The modelled core is small. The rest is what the tests of behaviour require: reasons for waiting, admission, forks and listings.
  Only the new messages and records are used as generated. Older values, such as a status, still have a struct and a mapping.

## What the first independent check found

Each now has a test in `tests/control/mailboxes_test.cpp`. The last has been seen only with real processes: its test passed before the fix too.

- After a lost store, the retry of a deletion was acknowledged and left the scene on a rack that had been off. No heard rack knew the name.
- A show founded beside one blank box never gave way, since requests that were only queued counted as patches.
- For a moment after it attached to an empty store, a rack was listed without its patched routes.
- A rack that was starting with changes queued was exported with no routes.

## What an edit costs

[The benchmarks](../docs/lab/benchmarks.md#edits) have the figures to quote. These first runs of `bench/edits` were on a busy machine, so only the large differences mean anything:

| | 0.1.0 | Now |
|---|---|---|
| One edit, with no scenes | 19 ms | 14 ms |
| One edit, with 256 | 88 ms | 13 ms |
| Edits a second, with no scenes | 429 | 651 |
| Edits a second, with 256 | 58 | 530 |
| Saving those scenes | 27 s | 3.6 s |

The reproducer of [S12](bugs/bug-S12-one-box-wraps-the-epoch.md) speaks the old protocol. Each receiver now has its own epoch, and
`Mirror.NoEpochThatABoxClaimsMakesTheNextOneWrap` replaces it.

## Open nights

See [what the swarm found](control-plane-nights.md).
