# `pending` was told before the store had the request

**Seen.** With `wait_ms=0` the answer left before the commit. A power cut just then lost a request that was said to complete by itself.

**Found by.** [A review of the tests](../test-review-7.md).

**Cause.** Only outcomes waited for the store.

**Fix.** The API holds `pending` until the store has the request. If that takes over 300 ms and the client's own wait, the reason says that the request would be lost with the controller.
It is still a 202, which is what clients get from a full disk.

**Cost.** A client that does not wait now waits for one commit with each request.

**Test.** `test_pending_is_stored.py`, and `RequestLog.ARequestIsStored*`.

A request that no receiver has taken is still lost with the store itself: `pending-request-is-lost-with-its-store`.
