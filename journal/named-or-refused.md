# Do what was named, or refuse

## The problem

Thirteen bugs had one shape. The crew asked for something, the product lacked a fact about it, and it chose the likeliest meaning. Seven were known issues, each with an expected failure. An outside review of `a2dd138d` found the other six, on real processes.

| The crew | The product took it for | And so |
|---|---|---|
| patches stage two's SDP | our own stream, as both began from one file | 1,000 Hz played where 3,000 was asked for, acknowledged |
| mutes every output | a mute of the recorder too | the take had an unmarked hole |
| moves a stream back to its first card | a new stream | another microphone played |
| writes over a long WAV | a fresh copy | the new sound played |
| reverts one side of a route | a new route | 20 ms of silence, unreported |
| has joined one of a backup's two ports | a whole backup | the side that sounded fell silent |
| writes `grandmaster = true` | a new device | labels and alarms were gone |
| activates a narrower NMOS stream | the outputs that still look like the last one | some played on, or a route of the crew's went |
| recalls a scene at a locked rack | done | the reply said only "acknowledged" |

The export missed a route that played on under half a swap, `backup` refused its own file beside a pending removal, and the rig's `change-keys` was undone by the key file.

## Options

| Bug | Chosen | Not chosen |
|---|---|---|
| Another plant's SDP | `a=x-corvane-plant` has the key file's number. A session id counts only with ours, and nothing counts with another's | To mix the number into the session id needs no new line, but twins that also share addresses still match by source and format. To compare `o=` with where the sender was last heard fails while it is off |
| A mute in a take | The recorder's levels ignore all but a restore's mute, which is silence and a marked gap, with its ramps | To mark the crew's mute as a gap is honest, and still loses sound that cannot be had again |
| Card inputs | A stream remembers every card. If its input there is in use, the apply is refused | To demand `card_inputs` for every move deletes two fields, but refuses each virtual soundcheck, whose inputs are known |
| A WAV that is written over | No unread block plays after a write | To digest the file as it opens costs 4 to 12 s for an hour of stereo, [as measured before](bugs/bug-edit-of-a-wavs-unread-part-plays.md) |
| A revert of part of a route | The receiver plays the new route from its backup, and reports a failover, so the revert is `superseded`. 20 silent packets became 0 | To refuse it in the table would also refuse the reverts that `split-sources` advises |
| A half-joined backup | It must sound on each channel that the first still has | To ask that only of channels on which the first has sounded fails over in a pause. To ask it of all waits for an input that nobody uses |
| `grandmaster` in place | An apply always refuses. A reset keeps the labels, and refuses if there are settings | To refuse only if something would be lost needs a list of all that a table holds. The last such list missed labels and alarms |
| NMOS | Notes keep the tags of their activations, and the table has one for each output | Two searches by look [had failed](bugs/bug-nmos-narrower-stream-removed-the-crews-route.md) |
| A locked rack | The rack writes what it left out into its receipt, as it fires | The console asked for the locks first, which no other client does, and which misses a lock that comes after arming |

## Costs

- An SDP that an earlier build wrote has no plant number. In a plant with keys it is refused, unless it names the sender's address.
- A folder that is copied again in place, with `cp`, stops its long files at their first unread block. `tar` and `rsync` make new files, and the sender reads on in the old one.
- A route with a channel that is digitally silent on the backup does not fail over for another channel's missing input. It still does for a dead desk.
- A recall that patches an NMOS client's outputs makes them the crew's, so a narrower stream leaves them playing.

## Wrong guesses

- The first marks of a restore's mute left its ramps audible inside the gap. `test_takes.py` demands silence wherever a gap is marked, and it is right.
- One tag for each NMOS receiver was not enough. A client that switches the same stream on again patches only the part before a patch of the crew's, and the rest keeps the earlier tag.
- An armed removal was first judged again by the whole of `left_over`. That counts a neighbour's activation of the same salvo, so the removal was withdrawn and five outputs played on.

## Not closed

An NMOS client that gives only a group and another plant's source address, with no SDP, gets our own stream if the show gives our sender no address.
A stream that had left two cards under `a2dd138d` has already forgotten the first.
