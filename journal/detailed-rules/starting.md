# A box that starts

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/design/starting.md) is shorter.

What a box plays before a controller has confirmed it. A show with no controller plays its file's routes, and nothing here applies.

A device that boots is silent until it has attached. If no controller answers for 1 s after it has show time, its disk decides:

| Its disk | It |
|---|---|
| has no routes, as on a first night | is silent, since it cannot know whether it was muted |
| lacks something that a [keeper](live-show.md#versions-and-keepers) in reach knows of | is silent |
| is any other | plays that disk's routes, marked unconfirmed |

The silence is reported as `no-table` gaps, and the device's log says why. Start a controller: one with an empty store will do.
A leader that cannot save still gives the device its mirror to play.

So a plant that loses all power comes back playing, with no controller.

## What silences a device

| A keeper knows of | Unless |
|---|---|
| a later route, delay, mute, gain, failover or armed change | the device's own table sounds the same |
| a change of its latency | a sender or a neighbour has told it |
| its removal from the show, or a `show reset` | |

A request that is still waiting for the device does not count. Nor does a keeper's record of a table with another first session,
such as one from an earlier plant. A controller always has the last word, and puts the keepers right.

A device that has been confirmed since power-up asks only if a neighbour has had a later latency for 1 s, and it cannot follow that neighbour.
It is then silent, in place of an echo.

## Senders of WAV files

A sender's files are stopped if it has missed a `playback` command that a keeper knows of, or a jump of show time that a keeper or an older sender knows of.
Its streams are then not sent. It raises the `input` alarm, and its log says why. Otherwise they play, and with no controller its log calls their place unconfirmed.

A controller gives it the command, or the place of a sender that saw the jump. If no such sender is on, give `playback` again.
The keepers save the jumps of a `play`. Those of a loop count only while some sender plays by them.

## The keepers' record

For each device, a keeper saves the stamp of its table, a digest of how that sounds, and its latency. The leader sends each change as
the device reports it, ahead of the acknowledgement, and nothing waits for the keepers to save it.

| | |
|---|---|
| Size | one record of about 50 bytes for each device that the show has now |
| Writes | two a second at most, and none while nothing changes |
| Questions | about six a second for the whole plant while devices start, and then one in 2 s until a controller comes. One device asks for all. A device asks nothing in its first 300 ms, nor while it has no table, unless it sends WAV files |
| Answers | the whole record, to the beacons' group: a datagram for each 25 devices, 3 ms apart, and at most five times a second |
| Keys | questions and answers are tagged with the plant's key. An answer can only silence a device that no controller has confirmed, or one that echoes |

The code is in `control/show/latest_states`, and in `nodes/`: `latest_state_keeper`, `latest_state_check` and `file_place_check`.

## Limits

- An old disk plays, marked unconfirmed, while no keeper in reach knows better. It falls silent within 2.5 s of one coming into reach.
- A keeper that loses its power within half a second of a change may forget it.
- If a device's disk and the store both go back while a keeper is off, that keeper silences the device at its starts, until a controller has heard the keeper.
