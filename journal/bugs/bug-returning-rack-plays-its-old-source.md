# A rack that missed one swap returns on the old source, if the new sender has died

**Seen.** The other racks had switched, and were silent. This one played the source that the crew had replaced, and the swap stayed `pending`.

**Found by.** An independent test of the core.

**Cause.** A swap plays its old route until the new stream comes. The rack cannot tell a stream that has yet to come from one that came and died.

**Fix.** None yet. The leader knows from the other racks' receipts, and could name such requests in a new field of `Ops`, which older racks pass over. Giving the operation a past sample would cut the old route with no new field, but the reply would then claim that sample for every rack.

**Cost.** None.

**Test.** `returning-rack-plays-its-old-source`, an expected failure.
