# Changed tests: old stores and disks

Reviewed by a reader who did not write the change, but for the last row.

| Test of `plant.ShowEdits` | Change | Verdict |
|---|---|---|
| `AnEmptyStoreDoesNotPatchTheStreamThatOnceHadTheName` | expects `acknowledged` and the right stream, not `superseded` and silence | Sound, and stricter. Nothing had overwritten that patch. |
| `AnEmptyStoreThatHasJustCaughtUpSendsNoTableOfItsFile` | its apply allows removals | Sound. It widens a route at a receiver that was never heard, which [now needs consent](bugs/bug-R9-apply-removes-unheard-routes.md). It still demands that the receiver plays throughout. |
| `AnApplyProvesAnAlteredStreamOnARouteThatAnEmptyStoreDidNotKnow` | the same | Sound, for the same reason. It still demands that the apply waits 4 s for its proof. |
| `AnApplyThatIsNotAcknowledgedYetGivesWayToAnAcknowledgedOneThatItsStoreLacked` | the same | Without consent its apply now waits, and the test would pass without reaching its case. Its expectations are as before. |
