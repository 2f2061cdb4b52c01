# An old disk overwrote a route that the running controller had acknowledged

**Seen.** A plant started on new disks with an earlier show time, and a route was acknowledged. An amplifier then
restarted on its disk of the night before, and the controller took that table, with no alarm.

**Cause.** Two tables were ordered by their versions alone, and a version is a show time.

**Fix.** `Ledger::meet` orders them by the requests that each has taken in. In a true fork, the table that this leader
has seen in service wins and is numbered above the other. The loser is kept in the store, and an alarm names its routes.
An epoch in each table was considered first. It orders nothing here, since both nights begin at epoch 1, and it would
have changed the table's format and cost every device a write at each takeover.

**Test.** `routing.Forks.ADiskFromALaterShowTimeDoesNotUndoWhatTheRunningControllerAcknowledged`, and the rest of
`Forks`.

**Cost.** A device that returns more than one version behind a new leader, or 16 behind the same one, hands over its
table and archive before it is confirmed: one to nine round trips.

**Checked.** An independent reader broke it in two ways, both mended.

- The controller restarted at any time while the rack was off. A ledger's record now names the last leader that knew its
  table to be in service, and a device that obeyed that leader vouches for the store. That is one new stored field.
  Test: `Forks.NorWhatAnEarlierLeaderAcknowledgedIfOtherRacksObeyedThatLeader`.
- The receipts of refusals had pushed every other request out of `Table::recent`, so the old disk won with no alarm. The
  archive is now searched too. Test: `Forks.RefusalsThatFillTheTableDoNotHideWhatWasAcknowledgedBeforeThem`.

Stores and disks that 1477d47 and d874639 wrote kept every route and scene, also with an older or empty one at either end.

**Since mended.** The whole plant restarts as the old disk returns: see [histories that numbers cannot order](bug-histories-that-numbers-cannot-order.md).
