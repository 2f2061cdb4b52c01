# A viewer's exports had every apply turned away

**Seen.** While a viewer fetched the patch sheet on 32 connections, imports, applies and restores got 503.

**Found by.** An independent test of the controller under strain.

**Cause.** All work on whole files shared eight places, first come, first served.

**Fix.** `BackgroundQueue` gives each caller eight places for changes and eight for reads. Each caller's changes take turns with all the reads together.
Any change with a body of over 256 KiB is read there too, and no longer on the thread that takes mutes.

**Cost.** A caller's ninth such change at one time gets 503.

**Test.** `AFloodOfExports.PutsOnlyOneAheadOfAnApply`.
