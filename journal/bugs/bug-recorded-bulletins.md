# A recording made a dead node seem alive, and could divert a living one

**Seen.** Bulletins that were recorded earlier, and played to a controller that had restarted, showed a dead amplifier, grandmaster or standby as alive.
Played from another address, they drew that node's directives there, and its routes stayed `unconfirmed`.

**Cause.** A bulletin had a life and a count, which mean nothing to a controller that has not heard them before. The first authentic datagram gave a node's address.

**Fix.** In a plant with keys, a controller answers a bulletin from an unknown life with a challenge, and believes that life from the bulletin that echoes it.
The first such bulletin on each network gives the node's address, whatever came before.

**Test.** `Of/Recordings.*` in `tests/plant`, and `test_diversions.py::test_a_controller_that_hears_a_recording_of_a_node_first_still_reaches_that_node`.

**Cost.** With keys: 9 bytes in each bulletin, and one round trip after either end starts. A node that can send but not receive is then reported as unheard.
Earlier builds send no echo, and are believed as before.

**Checked.** An independent reader went through the challenges for two controllers, two boxes of one name and recordings of earlier lives, and found no flaw. Nothing was run.
