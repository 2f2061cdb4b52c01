# A muted rack sounded at full level after it lost its disk

**Seen.** With no controller running, a rack restarted on an empty disk and played its file's routes, with none of its mutes or gains.

**Found by.** The check of the promises.

**Cause.** After a second with no answer, a blank rack took its file for its table. It could not tell a first night from a lost disk.

**Fix.** The plant can tell it. Every packet already says whether a controller has told its sender, and a blank device now also asks its neighbours.
Once either shows that, a file's route that has not yet sounded is withheld, as gaps with the cause `no-table`. The engine decides at each packet, so a sender that starts late leaks nothing.
The table's levels are then set with no ramp, which would have sounded 10 ms of a muted output.

| Option | Why not |
|---|---|
| Every blank rack waits for a controller | A first night whose controller never starts has always played, and nothing can have been muted in it. |
| Ask PTP, whose table of voters has a `confirmed` flag | A unanimous vote or a declaration sets that too. |
| Be silent only if somebody has muted something | No mute could be acknowledged until the neighbours' disks had that fact. |

**Cost.** Such a rack is silent until a controller runs, even if it was never muted. So is one that runs with no `--disk` and restarts. The media path has one more load and comparison for each block.
An older controller logs these gaps as `muted`. [Two cases remain](../receiver-limits.md): an old disk, and a plant in which every device in reach is blank, [if only for a moment](bug-blank-rack-boots-first.md).

**Test.** `ARackWithNoController.*`.
