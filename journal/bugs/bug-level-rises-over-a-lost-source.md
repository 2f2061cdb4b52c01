# A muted source was heard, because its output's level rose while it was still playing out

**Seen.** A restore removed a guest's stream from a muted output, which then played it at full level for its delay.
Two boxes exchanged nodes, and one played its last node's muted feed for 0.8 s. A removal or a swap with an unmute soon after did the same.

**Found by.** An independent test of the control plane, on installed nodes. The last came from looking for the same mistake elsewhere.

**Cause.** A level acts as samples fire, but a route is cut at a stamp, which fires after the latency and the delay.
[Only a cue that changed both](../restored-levels.md) held its level down.

**Fix.** `Tails` knows how long each output sounds a source that it has lost. Every rise of a level waits for that, whatever asked for it,
and a box hands those waits to its next node. A new delay or a failover loses no source, so it holds nothing up.
The wait is fixed when the rise is asked for, so a run of later swaps cannot put it off for ever.

**Cost.** An unmute or a higher gain that closely follows a swap or a removal, and its acknowledgement, wait for up to the latency, the old delay and 20 ms.
Nothing changes on the media path.

**Test.** `tests/blackbox/test_tails.py`. The checker now complains of such a rise, and counts the waits as `late-rise`. Both edges have a planted violation.
