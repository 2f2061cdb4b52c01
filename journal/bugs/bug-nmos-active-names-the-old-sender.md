# `/active` and IS-04 named the sender that had played before

**Seen.** A client connected a stream by its SDP, without `sender_id`. It played, but the old sender was named for good.

**Found by.** A tester of the clients, on real processes.

**Cause.** `sender_id` was copied from `/staged`, which had it from the old route.

**Fix.** When an activation takes effect, the id is that of the show's stream that plays. A foreign stream keeps the client's id, unless that is one of the show's senders.

**Test.** `test_the_active_sender_is_the_one_that_plays_whatever_was_staged`.

**Cost.** A staged `sender_id` that contradicts what plays is not echoed.
