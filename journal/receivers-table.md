# A receiver's table

**Problem.** In 0.1.0 a table travelled, was hashed and was written whole with each change. One edit took 652 ms with 256 scenes, against 44 with none.
[The new control plane](control-plane.md) also makes the receiver the only writer, so it needs a form that both ends can keep cheaply.

## Rows

A table is a set of rows: pages of 32 outputs, and one row for each cue, share, receipt, stream and list of receivers. The disk, the mirror and a report all hold the same rows.
The head has the sum of their digests, so a report that does not follow from the mirror is refused, and a disk that lacks a row ranks below every other copy.

| Measured | Result |
|---|---|
| Bytes written by one edit, at 1,024 outputs and 256 scenes | under 1,000 (`OneTable.AnEditWritesAFewRows…`) |
| The receiver's processor time for one edit, at 256 outputs, in the rig: one run on a busy host | 1.3, 0.6, 1.3 and 1.0 ms, with 0, 16, 64 and 256 scenes |

- **An entry for each output, not a list of routes.** Every edit is then linear in its width, and an output's settings have a place that outlasts its route.
  NMOS had kept delays by itself, with follow-up requests. That code is gone.
- **A route has one delay.** An add over outputs whose delays differ is several routes, and a bare `amp:2` means the one that is listed.
  Keeping them as one for removal was rejected, unbuilt: a command would act on more than the list shows.
- **A list of receivers is a row that receipts share.** Inline, one recall at 500 receivers would put 1 MB into the store.

## Withdrawals

A scheduled cue that has fired stays a cue until the leader closes it, and so does each edit made on top of it. The outputs are these, run in order.
A withdrawal erases its cue, and a request that was accepted before the cue's sample goes underneath, however late it arrives.

The first idea was to keep what each cue overwrote, and to put that back. It fails on paper: arm a swap and then a delay, and withdraw the swap. The delay's outputs still have the withdrawn stream.

## What the tests found

| Seen | Cause | Fix |
|---|---|---|
| A retry was refused after 6,100 saves of another rack's scene | Receipts that say "no part" pushed the real ones out | They are counted apart |
| Six tests of forks lost an acknowledged route or an alarm | With both copies lost, epochs begin again, so stamps order nothing | Below |
| 32 of the protocol swarm's 60 seeds failed | The same; and an empty store queued edits with no version of the show before them | Below; and its file is queued first |
| 15 of 1,500 further seeds stayed pending for 5 s, or were refused | An overdue scene moved all later ones by its own lateness. A Grant was repeated for 5 s after an older one had overtaken it. A blank copy won a fork | Later scenes only keep their order. The Grant is given up. The copy with the later show wins a tie |

## Forks

Losing both copies is outside the fault model, but it is what "we started afresh, and then found an old disk" looks like. So a head lists its first session and its last seven.
If the lower stamp's session is not in the higher's list, the receiver gets the whole mirror. The copy that has met all the other's changes wins.
If neither has, the store's wins, unless other devices have shown it to be old. The loser is kept, and the store forgets what it had queued there.

Two of those 1,500 seeds (561 and 606) still go back on a change. In each, both copies were lost, and later an abandoned disk returned beside a store that had proved old. No rule can know which side is wanted.

## No disk

A receiver with no disk, or a full one, attaches, plays and reports, so the store keeps its changes. Its receipts are marked unsaved, and give no outcome until a disk has them.
