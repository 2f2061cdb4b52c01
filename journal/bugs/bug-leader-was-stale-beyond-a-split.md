# A leader listed a rack as confirmed while another controller was patching it

**Seen.** A controller with its own store took over beyond a split. The first leader's lists and exports were stale with no warning: for a moment if it had lost its keepers, and for as long as the split lasted if it had not.

**Found by.** A review of the documented limits.

**Cause.** Only the loss of most keepers made a leader doubt, and that takes longer to notice than a rival takes to lead.

**Fix.** When a rival falls silent, the leader doubts every receiver that is silent too, before the rival can have taken over, and until that receiver is heard again.

**Cost.** If the second controller is stopped while a rack is off, a backup needs `--unconfirmed` until that rack is back.

**Test.** `ALeaderWithARival.*`. A rival that is first switched on beyond a split has never been heard, so the rack looks as if it were off. Its routes are still listed as `unconfirmed`.
