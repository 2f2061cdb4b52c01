# A change of JACK's latency lost sound with no gap

**Seen.** A processor of 100 ms was joined to an output, and parted from it. The port skipped 100 ms, and later played 100 ms of silence, under PROTECTED.

**Found by.** An independent test.

**Cause.** Only a jump of the whole card told of samples that were passed over.

**Fix.** An outage can name some outputs, and each change of a delay makes one. Inputs that all drop sound lose the packet in which they do.

**Test.** `AnOutputWhoseDelayChanges.HasAnOutageOfThatLengthWhichTheOthersDoNot`, and `Merge.AnOutageOfOtherOutputsIsNoGap`.
