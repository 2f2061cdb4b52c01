# A recorder lost sound in a stall far shorter than its latency

**Seen.** A recorder of 16 streams at 2 s stalled for 0.8 s, and every track had a hole of 290 ms. It was counted as lost on both networks.

**Found by.** An independent test of installed nodes' media.

**Cause.** A packet ring had 8,192 frames, or 50 for each output, whatever the latency. Nobody read the kernel's count of what it dropped.

**Fix.** Rings grow to hold a latency of the joined streams, also when the latency is raised. Another thread makes the long ones, so that control keeps its lock meanwhile. The log says when a ring has dropped packets.
That alone was not enough: the backlog then overflowed the lane's queue of records, and `--listen` had the hole instead. That queue now has room for a latency too, up to 800,000 records. It is sized at start-up, so after a latency is raised it is long enough only from the next restart.

**Cost.** Memory, at long latencies only. A ring takes 2 kB for each packet of the latency, on each leg and lane, up to 200 MiB or a 32nd of the machine's memory. The recorder above has two of 63 MiB. Its queue of records has 528,000 places, where it had 40,000.

**Test.** `test_media_threads.py`: `test_a_receiver_loses_nothing_in_a_stall_that_is_shorter_than_its_long_latency` and `test_a_receiver_says_when_its_own_full_ring_has_dropped_packets`.
