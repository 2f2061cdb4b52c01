# A restart drops the route under a wide add of its own stream

**Seen.** An add of two channels waited for a sender that was off. One of its outputs had a route of that same stream. After the receiver's restart the export lacked that route, and its silence was not reported. No sound was lost.

**Found by.** The last check of the promises.

**Cause.** By reading, `replaced_by` leaves out parts of the successor's own stream, so [the store's list](bug-outgoing-route-has-one-copy.md) lacks that route, and the receiver drops it.

**Fix.** The old routes are rows of [the table](../receivers-table.md), output by output, whatever their stream.

**Test.** `ARouteOfAWideAddsOwnStreamPlaysOnUnderItThroughARestart`, and three frozen nights in `TheSilenceUnderAWideAddThatWaitsForItsSenderIsReported`.
