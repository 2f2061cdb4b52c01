# Replayed timing cost the lock behind transparent switches

**Seen** Every timing message on every link was played again a second later. Devices behind four transparent switches lost their lock and their leader.

**Cause** Each link copied the copies, so five old Follow_Ups came with each live one. Old Syncs were refused, but old Follow_Ups were not, and they pushed the live Sync out of the four places that wait for a match.

**Fix** A Follow_Up from one of our clocks must be recent, as a Sync must.

**Test** `CopiesOfCopies.CostNoLockBehindTiersOfTransparentSwitches`.

**Cost** None.

**Checked.** An independent reader replayed all timing after 300 ms while the leader died; it held.
