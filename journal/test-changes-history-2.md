# Changed tests: the quorum for applies

Reviewed by a reader who did not write the change, but for the last two rows.

| Test | Change | Verdict |
|---|---|---|
| `routing.OldKeys` | its boxes also report their show | Sound. Real boxes do, and no expectation changed. The wait for such reports has a test of its own. |
| `routing.OldKeys` | its fixture sets `has_foreign_switches` | Sound. It states what beacons implied before. |
| The case `apply-that-most-nodes-missed-is-undone` | deleted | Right. It needed a route to be acknowledged on one node of four, which was the bug. `ARouteFromAStreamThatMostNodesMissedIsAcknowledgedOnlyWhenItCannotBeLost` plays a like night, and demands the wait and the route. |
| `plant.ShowEdits.AnApplyThatWasAcknowledgedWithNoShowTimeStillOutranksItAfterARestartOfTheController`, `AnApplyThatOverrulesTheUnheardNodesDoesNotTakeASparesPlaceAway` | their applies have `switched_off` | Both need an apply that is acknowledged without most nodes, which [consent alone no longer gives](bugs/bug-consent-undoes-a-later-version.md). No expectation changed. |
| The sim's crew | an insisted replacement no longer waits behind the retry of an apply that the show has | [That wait could never end](bugs/bug-requests-that-stayed-pending.md). The checker is as before. |
