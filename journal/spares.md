# Spares, and two boxes in one place

## What a replacement is

| Option | |
|---|---|
| Rename the dead node to the spare's name | Built first, in the lab. Scripts and people then lose the name `wedge-1`. And a box keeps its key through a rename, so the dead box's key still fitted: on its return it had as good a claim as the spare. |
| **The node keeps its name, and a `box` key says who fills it** | Only that box's key speaks for the node. A file without the key leaves it as it is, so the crew's old file undoes nothing. |

Adopting and replacing are applies of the running show with one edit. A retry then carries a different file, since the show has
changed, so such a request is known by its purpose ("replace wedge-1 with spare-1") and not by its file.

An unheard box was at first `unavailable`. The console retries that for ever, so a replacement could have happened hours later.
It is now a refusal, which the store remembers.

## A restart or a second box

Both show as a new life under an old name.

| Option | |
|---|---|
| Hold the newcomer until the old life has been silent for a while | Every restart waits, and under loss the newcomer wins all the same. Not built. |
| Go by address | DHCP changes it, a cloned card may share it, and a recording can be sent from anywhere. Not built. |
| **Take the newcomer at once, and let the longer-serving box take its place back** | A restart waits for nothing. Each box reports its own time in service, so a new controller needs no memory. |

A recording of an earlier life looks like the longer-serving box, and would have silenced the real one. So taking a place back
needs the echo of a fresh challenge. `tests/plant/boxes_test.cpp` has the copy, the recording and the replaced box that returns.

**A wrong guess:** that a box with no place is a free box. For 3 s after a replacement the dead box was offered as a spare, on the
strength of its last report. It is now listed only once it has answered that it has let go.

## Measured

In the sim, a spare for one of the club's wedges began its route 0.20, 0.16 and 0.17 s after the command (seeds 1 to 3).
