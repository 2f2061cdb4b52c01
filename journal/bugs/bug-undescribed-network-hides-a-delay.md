# Behind undescribed transparent clocks, a delay from power-up gave a false lock

**Seen.** In a show with no switches and `defaults.switch.ptp = "transparent"`, 50 µs one way from power-up left a device `locked` 25 µs out.

**Cause.** The fix of T18 held only described paths to their length.

**Fix.** Beyond a host's own cable, such a path may be 4 km long, or as long as the longest cable that the show states in that network.

**Test.** `ANetworkOfUndescribedTransparentClocks.HidesNoDelayAndLocksOverALongWayOnceThatIsAccepted`. The allowance [has since been deleted](bug-small-delays-hide-in-default-cables.md).

**Cost.** A longer path needs `accept-cable`. Up to 39 µs one way can still hide in a short one: describe the switches to close that.
