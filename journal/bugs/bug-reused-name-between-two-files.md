# A reused name played the wrong stream where both ends had that name

**Seen.** Twelve nights in 150 of `swarm --edits --keys --stores --names` played the wrong content, while one end of a route had only a file and no controller.

**Cause.** A file that has `mix` and `support`, and no `was`, can come from two histories. Either `support` was added, or `mix` was renamed `support` and a new `mix` was added.
An end that had never heard of the rename took the first for granted.

**Fix.** It now takes the file's word only if the two share a [fingerprint](../../docs/design/live-show.md#identity) of the stream: the sender's
list of streams, the `wav`, or the routes. A sender that may have missed a rename says its fingerprints as CSRCs, since PipeWire 0.3.65 cannot step over a header extension.

| Fingerprints | Nights of the wrong content | |
|---|---|---|
| none | 12 in 150 | |
| the list alone | 1 in 1,000 | It silenced `ASenderThatBootsWithAnEditedFileAndNoControllerStillSendsTheMix`, which is an ordinary night and a promise (D46). |
| **the list, and the `wav` or the routes** | 1 in 1,000 | Chosen. The seeds were other ones. |

Seeds 405100293, 930500197 and 930600125 were the laboratory's fault. After a swap of names it read a copy of the first file as a later file that had lost its `was` lines.

**Open, with no fix possible.** Two nights are left that no node can tell from honest ones.

- Two like streams of one sender swap names, and the `was` lines are deleted. The sender's part of that file is the first file's, and an end that missed the swap has just what
  it has on a night with no edit at all.
- Both ends miss the rename because only their control traffic is lost, or no controller ever takes it. The file gives the new stream all the old one's routes. Each end then sees just what it
  sees when the controller dies and a stream is added to the file. D5 asks for silence in the first night, and D46 for sound in the second.

Seed 88200038 of `swarm --edits --names --keys` is the second night. In both, silence would be the answer on every ordinary night of that kind too, so the sound plays. To choose silence in the second, let `fingerprints_of` give none for routes.

**Test.** `ShowEdits.NorDoesItWithAnEndThatHasNeverHeardOfTheRename` and the three after it. For what is left, `tests/bugs/reused-name-plays-the-wrong-stream`.

**Cost.** A file that was never applied, and that gives a sender other streams, can silence that sender's routes until a controller is heard: where the routes differ too, or the other end has
restarted or been cut off. The gap is reported, and the checker excuses it. While a sender hears no controller its packets are 4 to 36 bytes longer. A stored show and a node's settings have new fields.

**Checked.** An independent reader tried 15 honest nights with no controller, and 700 fresh seeds. [A controller's return played the wrong stream](bug-file-route-plays-between-settings-and-table.md), which is mended.
Seed 641000154 still plays wrong content. Both its ends have only a file that lost its `was` lines after a swap of names, and the two files give that sender the same streams. It may be the laboratory's reading of them.
Six honest nights that used to play are now silent, with a gap reported. In each the ends list different streams for the sender, and besides: the file has another route
(at either end), only the crew patched the stream, the receiver restarted, no controller was ever heard, or each end has only one of two applied files.
That breaks D46, and is the price of D5. The case is `honest-edited-file-falls-silent`.

No rule at the two ends can mend it. They see the same as in `ShowEdits.NorDoesItIfBothEndsMissedTheRenameAndTheFileAddsARoute`, where sound would be the wrong stream.
So a fingerprint of each single route would play both nights. Only other nodes can tell them apart: a receiver would have to ask most of them whether they know a later version. That is not built.
