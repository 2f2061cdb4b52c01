# A show with no controller could not be given `accept-cable`

**Seen.** Orders came only through a controller. Without one, a clock behind a lengthened cable stayed in `holdover` until both ends restarted with a new `venue` or empty disks.

**Found by.** Reading, once a delay both ways [no longer kept the lock](bug-heat-hides-a-turning-delay.md#the-fix).

**Cause.** An installed node had no panel.

**Fix.** `SIGUSR1` gives the order for all its cables. An option would have stayed in a service's file, and accepted any delay at every start.

**Cost.** The signal no longer ends a node. It does end a program that uses the library, so the advice is for `corvane` nodes only. The library promises to handle no signals, and a handler there would break that.

**Test.** `test_a_box_is_given_accept_cable_by_a_signal_with_no_controller_running`.
