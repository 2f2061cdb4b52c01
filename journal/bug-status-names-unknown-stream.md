# A status that named an unknown stream crashed the controller

**Seen.** A device's status listed a stream that the controller did not know, on the outputs of a pending change. The
controller read past its list of streams, or aborted.

**Cause.** `Station::lacks_proof` looked up the stream's name without checking its number.

**Fix.** Such a change stays `pending`.

**Test.** `Keys.AStatusThatNamesAnUnknownStreamAcknowledgesNothingAndCrashesNothing`.

**Cost.** None.
