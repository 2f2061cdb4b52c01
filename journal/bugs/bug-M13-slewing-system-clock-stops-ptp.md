# A fast slew of the machine's clock stopped PTP

**Seen.** While a time daemon slewed the system's clock by over 1,000 ppm, or stepped it often, a native node dropped every stamp and never
played. An earlier fix mended only a clock that gains, and left its stamps without their rate.

**Cause.** A step was inferred from how fast the clock parted from the crystal.

**Fix.** The system's steps are read exactly, from the difference of the two coarse clocks, which no slew changes. The clock's rate is kept
across a step. A step back costs only as many stamps as it is long, up to 100 ms. A card's steps are still inferred.

**Test.** `AKernelStamp.IsUsedHoweverFastADaemonSlewsTheSystemsClock` (up to 8.3% each way) and `AKernelStamp.IsUsedBetweenFrequentSteps`.

**Cost.** Six more readings of a coarse clock in each comparison, with no system call.

**Checked.** An independent reader read the change and ran the case again; it held. No other slew was tried.
