# Every failing night of the large swarm, and its cause

The nights ran on successive builds from `f7a7247f`, each fresh seed once. Each failure was traced through its evidence, and where needed through the checker's own model. The causes are model-labelled.
[promises.md](../docs/reference/promises.md#known-failures) has the counts. Smaller runs with more options found more for their size: 8 of 650 nights failed, against about one in 1,000.

| Seeds | Options |
|---|---|
| 31…, 484…, 6400162, 82…, 87… | `--edits --stores --names --copies --splits` |
| 32… | `--harsh --edits --keys --armed` |
| 33…, 9100233 | `--edits --keys` |
| 34…, 9000125 | none |
| 415…, 416…, 418…, 485…, 96… | `--ranges --backups`, with most of `--edits --copies --armed --outputs --restores` |
| 417… | `--edits --two-stores` |
| 4009, 4063, 4067 | `--restores --edits --names --latency --own-latencies --keys` |

## The product's bugs

| Seeds | What happened | Fix |
|---|---|---|
| 340001254 | An edit of a whole route did not wait for an earlier change that was about to narrow that route. So it acted on one output too many. **A delay stayed on the wrong output.** | It waits if it overlaps the change either before or after |
| 48500043 | Any version of the show, even a label, cut "every output" of an armed backup to a number. The backup was then superseded | That count is not cut |
| 340008118 | A save that left a rack out was acknowledged, though only a queued request would take the rack's queued share away | The save goes to that rack too |
| 320000238 | The leader's outlook fired an armed recall early, and so foresaw a deletion that the racks refused. It then refused a recall, for want of the scene | A scene is armed until its time, in the outlook too |
| 8700498, 310000066, 310000489, 330000951 | An apply that reused a name was acknowledged at a rack that had saved it, while an earlier apply had yet to reach its table | It waits for the table, and for the switch |
| 41500089, 9601139 | An edit went beneath a cue after the outputs were made ready. The cue was acknowledged before they followed that edit | It waits for them |
| 41700020 | A rival took a receiver, and then stood by. The leader never asked after it, so it stayed out of reach | A silent device is polled |
| 9601007 | A retried refusal waited for ever to hear a removed receiver | It does not, like a first try |
| 9000125 | Under replays, reports and challenges multiplied to 90,000 a second, and made audio late | A box answers a challenge once in 5 ms |
| 9100233 | An apply changed a stream while a new leader was about to give old scenes later samples | It waits for those too |
| 4063 | A rack played the scenes that it had missed 200 ms apart, while a version waited behind them | Then it takes them at once |
| 320001236 | A rack that started in a swap fell back on the old route without having joined its stream | It joins both |
| 4067, 4410011 | An apply was rightly pending on a fork, but could say "catching up" | It names the fork. The sim's crew now runs `show keep` |

310000762, 310001392, 320000622, 48300013, 48500098, 3042 and 3070 had passed by the time they were replayed, and were not traced. The first three read like the fifth and last rows.

Five more came from reading, or from the check of promises. Each has a test in `tests/control` or `test_restore.py`.

| What happened | Fix |
|---|---|
| A backup trusted any store that had once served its receivers | A backup, a sheet and an export need every receiver and most keepers to have been heard |
| An export took what a rack plays from its last status. That could be its file's routes, or older than an acknowledged patch | It takes them from the mirror, and a rack says `confirmed` only once it has left stale routes |
| The lists took the outlook, which fires an armed recall early if an edit waits behind it | They fire only what is due |
| A rack that started in a swap sounded the old route while it waited for another edit's stream | The swap can end before show time. That replaces a special case |
| A tone that waited while show time went back sounded seconds late | Its wait counts by local time too |

**Costs.** `route export` needs `--unconfirmed` after a restart with most keepers off. A recall that another cue overtakes within 60 ms, with an edit beneath it, now ends `superseded`.

**A wrong guess.** We meant never to move a scene that others had played. But those who missed it should still switch together, so they give that up only when a version waits.
Ending a swap before show time had been dropped once, since a timing night then came out differently. That night has edits under heavy loss, so any other packet changes it. Its mechanism now has a unit test.

## The laboratory's, mended

| Seeds | Cause |
|---|---|
| 8200283, 8700661 | Two streams shared a group, and the 12 bits of an SSRC that a file tells. The witness now reads the source address too |
| 48400104 | The witness missed a stream's arrival, probably since its first packet had a corrupt address |
| 330000755 | A cue sounded, its box lost power before it recorded that, and a spare took over |
| 41600082 | A table with an open swap was loaded just before the store was lost too |
| 41700091, 41700092 | The checker took the try at a controller that never led for the one that ran |
| 4009, 460039 | A node that is added again under a new name has no box, and the checker expected one |
| 5143 | An armed swap found its route too wide |
| 48400123 | Queued applies added a dead box after the crew's last round |
| 340006924 | [A long freeze](waits.md) |

## Open

| Seeds | Cause |
|---|---|
| 6400162, 8700595, 41800017, 310001651 | A version waits behind scenes that nobody has played yet, as a rack starts or the show is founded. A route is silent for up to a second. To take them at once would break their one sample |
| 8900365 | An older disk has the settings of a version that altered a stream, and the table from before. That route is silent until a controller answers |
| 41800110 | One output of a pair was on its backup, so the pair was two routes, and was listed so. A removal took only the first. The checker's model has one route |
| 41600105 | An apply gave way to a retried delay, and not to a retried removal. The evidence has one flag for both. It passes now, by chance |
| 8600380 | An empty store waits 5 s for the show. Probably it hears a box that runs the show but has no copy, which the checker does not know |
| 320001396 | Probably a false alarm: no file foresaw the stream, so no witness knows when it was sent |
| 320000447 | Every file that would give the spares their places is rightly refused, so too few devices vote |
| 340009630 | Two outputs are 22 µs apart. Not traced |
