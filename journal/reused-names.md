# A name that goes to another stream

## The problem

A uid is a digest of a stream's first name. Rename `mix` to `support`, add a new `mix` and delete the `was` line, and the file
gives the new stream the uid of the old. [An outside audit](audit-show-edits.md) booted a sender from such a file, with an empty
disk and no controller. Its script, on native nodes:

| Build | The amplifier played of the wrong stream (one run each) |
|---|---|
| before | 6.0 s |
| after | 0.0 s |

The mirror case had not been noticed: a receiver that boots from that file takes the old stream for the new.

## Options

The sender of the stream `mix` has exactly the same name and uid in an honest older file. So nothing about that stream alone can
tell the two files apart. Only the last option was built; the others lost on paper.

| Option | Why, or why not |
|---|---|
| Put the present name in the SSRC | A rename would change the SSRC under other people's receivers, and an honest older file would be silent. |
| Refuse a former name only once it has been reused | It misses the likeliest night: the rename is applied, and the file that reuses the name is refused but left on the box. |
| Send a digest of the file, and accept only files that were applied | It fails safe, but every table would grow with each apply, and an older draft would be silent. |
| **Send the name, and a filter of the sender's other names** | Chosen. The tidied file has `support` as another stream, and the older one does not. It needs no history and no state. |

The filter has 128 bits, because one element of the extension holds 16 bytes and a packet of video has no room for a second. Its
rate of needless silence, in [the limits](../docs/design/live-show.md#limits), is arithmetic and was not measured.
A stream that has its first name, from a sender that a controller has told, has no extension at all.

What is left cannot be decided by any receiver: both ends have the same name for the uid, and one has never heard of the rename.

## The lab could not hear it

The rig had played that night rightly. Its nodes knew no more than real ones. But its test signal and its WAV files followed
the SSRC, so a stream with the wrong SSRC got the right sound. Now a file means what it would mean if it were applied, and a node
that has only that file captures and expects those streams. `TheLabHearsTheWrongStreamWhereNothingCanTellTheEndsApart` keeps it so.

## What the swarm found

`swarm --edits --keys --names --latency` draws such files.

- **Two streams with one `was`**, after a name had been used three times. The alphabet gave the uid to the wrong one, and a
  receiver played 68 wrong packets. An apply would have chosen by the order of the file. Now neither is taken for the old stream.
- **An honest file was refused** if its renamed stream had once been removed and added again: the store and the file had drawn
  the same second-choice uid for two streams. Receivers now tell those apart by name, so the file is accepted.
- **A `was` that names a reused name** may mean either of its holders. We had trusted a file that knew of some reuse, and a
  receiver played 340 packets of what the lab took for the other stream. Now different names are silent once the name has been reused.
- We at first stopped drawing a third use of a name, because the night's last apply was refused. A reader objected. With the two
  mends above that apply is accepted, so it is drawn again.

JACK ports had the same fault. They followed the uid, so when the controller came back, the port that the crew had wired as
`mix` would have become `support`. After a file, ports keep their names (`native/input_ports`).

For a while the checker excused the wrong content that no receiver could detect, and counted it apart. A night of the wrong sound has failed, so that
excuse is gone: such a night breaks `play`. That was 22 of 500 nights of `swarm --edits --keys --names --latency`.
