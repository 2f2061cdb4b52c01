# Requests waited for ever for a removed box whose key had been retired

**Seen.** Three of 600 fresh nights with edits and changes of keys ended with requests pending at a removed receiver.

**Found by.** The swarm. [The fix for removals on an old store](bug-removal-on-an-old-store-changes-a-word.md) had made it.

**Cause.** Those requests wait for the box's receipts while it is in reach. Its reports put it in reach, but a removed box gets no new key, so its receipts were never believed.

**Fix.** A removed box with a retired key is not in reach. A reviewer showed its price: on an older store that no device shows to be old, an acknowledged patch at such a box now ends `superseded`, where it had stayed `pending`.
That is the open half of [the bug above](bug-removal-on-an-old-store-changes-a-word.md), whose two nights look the same, and it was so before either fix.

**Still open.** On a store that has proved old they wait even so, since any last word might change one that was given. So they do for a removed box that is never heard again. Seeds 1300500110, 1401600031 and 555701401 are in `request-stays-pending`.
All three passed before that fix. It stays, because `pending` is better than a wrong last word.

**Test.** `test_requests_end_at_a_removed_box_whose_key_has_been_retired`.
