# A site with unlike paths skipped sound after an outage

**Seen.** Red took 10 ms towards the hub and 2 ms back, and blue the reverse. After a stall or a takeover, the site's sample clocks were renumbered by 8 ms, and soon back again. Each time cost a gap.

**Found by.** An independent test, on real processes, and then in the model.

**Cause.** The two networks' estimates were 8 ms apart. A sample clock slewed only as far as its last estimate's error explained. Just after its own machine had led, that error was nearly nothing.

**Fix.** Behind a trunk, a sample clock that is set slews by up to 10 ms to the same time, whatever its last error was. The design already said so.

**Test.** `ClocksOnTrunks.SkipNoSoundAfterAnOutageWhereRedIsSlowerOneWayAndBlueTheOther`.

**Cost.** None was measured. Such a site may still be renumbered in the 4 s before its clocks are set, while its time is provisional.
