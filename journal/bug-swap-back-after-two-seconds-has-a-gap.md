# A swap back after 2 s has a gap (open)

**Seen.** On Linux bridges, 5 of 30 swaps back after 1.99 to 2.05 s lost 4 to 20 packets on both networks. None of 60 did after 1.5 s.

**Found by.** The last check of the promises.

**Cause.** Inferred from the timing, with no capture. A switch goes on sending a stream for 2 s after a leave. The receiver takes those packets for proof of its new join, and the switch's timer runs out before the kernel's report has left.

**Open.** The case is `swap-back-after-two-seconds-has-a-gap`. No fix has been built. A receiver could wait some 30 ms after joining a stream that it has lately left.
