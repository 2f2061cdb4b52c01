# A swap back after 2 s has a gap

**Seen.** On Linux bridges, 5 of 30 swaps back after 1.99 to 2.05 s lost 4 to 20 packets on both networks. None of 60 did after 1.5 s.

**Found by.** The last check of the promises.

**Cause.** Inferred from the timing, with no capture. A switch goes on sending a stream for 2 s after a leave. The receiver takes those packets for proof of its new join, and the switch's timer runs out before the kernel's report has left.

**Fix.** The node sends an IGMPv3 report itself, in the call that joins (`IgmpReporter`). The kernel's follows as before. Waiting 30 ms before trusting the packets was rejected: it slows the swap, and a busy host outlasts any such wait.

On Linux bridges, none of 30 swaps back then had a gap.

**Test.** `test_a_join_does_not_wait_for_the_kernels_report`. The race itself runs on the kernel's real-time timers, so no test that must give one answer can time it.

**Cost.** One more report and one system call for each join. A node without `cap_net_raw`, or behind a switch that speaks only IGMPv2, is as before.
