# Native nodes lost packets after a trunk's carrier had returned

**Seen.** At 100 ms, 3 nights of 8 lost owed packets beside stalls shorter than the latency. On the fake clock the same night lost none.
A small night showed it in 4 tries of 10: red's trunk loses its carrier, and blue is cut 60 ms after it returns. Each cost 4 to 53 packets.

**Cause.** A bridge forgets a port's groups with its carrier, and asks for them when that returns. Linux answers at a random moment of the query's response time,
by the real clock, and the node repeated its joins only every 250 ms.

**Fix.** A node hears general queries in its packet ring, and at once repeats the joins of streams that have been quiet for 50 to 100 ms.

**Open.** A node with no packet ring still waits. This explains losses after a trunk's flap, and is not shown to explain the others:
one of the three nights had no such fault. A switch may also drop a group during a silent cut, when another member leaves and the cut-off one cannot answer. That join returns within 250 ms of the cut's end.

**Test.** `test_a_switch_that_has_forgotten_a_stream_and_asks_is_told_at_once`.

**Cost.** None.

**Checked.** An independent reader followed the packet filter's jumps and the limit of one answer in 50 ms, by reading, and found no fault.
