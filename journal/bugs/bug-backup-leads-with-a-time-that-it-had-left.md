# Behind a trunk, a takeover skipped a millisecond of sound

**Seen.** A queue grew one way for 12 s, and then the grandmaster died. Routes to and from the backup's machine skipped or repeated 1 ms.

**Found by.** An independent test.

**Cause.** With no estimate within 2 µs, a clock steered by its latest but led with its narrowest. Behind a trunk that is always so. Other machines also renumbered when the new leader's path hid another asymmetry.

**Fix.** Behind a trunk a new leader continues its sample clock, and the others slew to it. See [time behind trunks](../time-behind-trunks.md).

**Test.** `ClocksOnTrunks.TakeOverWhenOrderedOrNeededAndSkipNoSoundWhicheverPathHasCrept`.

**Cost.** Machines may be up to 10 ms apart while they slew, at 2 s for each millisecond. Announcements have two new flags, in spare bits.
