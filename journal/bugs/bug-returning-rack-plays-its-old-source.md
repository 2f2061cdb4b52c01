# A rack that missed one swap returns on the old source, if the new sender has died

**Seen.** The other racks had switched, and were silent. This one played the source that the crew had replaced, and the swap stayed `pending`.

**Found by.** An independent test of the core.

**Cause.** A swap plays its old route until the new stream comes. The rack cannot tell a stream that has yet to come from one that came and died.

**Fix.** The leader knows from the other racks' receipts. With the operations for a rack that is starting, it names each request and stream that another rack has proved. A rack that has played nothing yet then keeps no old route under those.
Giving the operation a past sample would have needed no new field, but the reply would then claim that sample for every rack.

**Cost.** A new field of `Ops`, which older racks pass over. Nothing stored changes. At most 64 of a request's receivers are looked at. A returning rack that alone cannot get the new stream is silent, where it played the old one.
A rack that has begun to play before a controller reaches it keeps its old route until the new stream comes, as any running rack does. So does one whose swap came by an apply.

**Test.** `ARackThatStarts.AfterOneSwapToAStreamThatCameAndDiedIsSilentLikeItsNeighbours`, and `.PlaysItsOldRouteIfOnlyAnotherStreamOfTheRequestHasCome`. `returning-rack-plays-what-an-apply-replaced` is expected to fail: `name_arrivals` reads patches, and not the edits of a version. No fix was tried for that.
