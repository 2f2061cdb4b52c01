# A reused id was refused before any device had saved that

**Seen.** A patch for one receiver came under the id of a request for another, and was refused at once. If its receiver was away, or the store was lost just then, a late copy could play.

**Found by.** Reading, with [the fix that gave the devices such refusals](bug-reused-id-refusal-is-not-kept.md).

**Cause.** Other refusals are `pending` while they wait for disks. This one could not be, since a client that asked after the id would get the other request's word.

**Fix.** It is `unavailable` until the same devices have saved it, and its reason says so. The API asks again every 20 ms within the call's wait, so a client sees only the refusal.
A patch whose receivers have all saved the other request is refused at once, as before.

**Test.** `Words.AReusedIdIsRefusedOnlyOnceNoLostStoreCanGrantIt`, and the retry in `test_api.py`. Four tests expected the refusal at the first try, which was the bug. They now ask again for up to 100 ms.

**Cost.** Such a refusal takes about 20 ms, and is 503 for as long as one of its receivers is away.
