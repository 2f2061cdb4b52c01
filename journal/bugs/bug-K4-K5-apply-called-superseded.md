# An apply that was in force was called superseded

**Seen.** An acknowledged apply was `superseded` when it was retried after the store was lost (K4). So was a `box replace` that
another apply followed at once (K5).

**Cause.** The log was the only record of an apply's outcome, and each apply ended those that were still waiting.

**Fix.** The stored show keeps the last apply's parts, so a retry is proved again, and a version that builds on an apply answers
for it. That left the retry of any earlier apply. The show now also lists the applies that had been acknowledged when the last
was made. One that the log had lost by then counts if its receivers have proved their tables. Any other is still `superseded` on a retry.

**Test.** `ShowEdits.AnApplyThatIsRetriedAfterALossOfTheStoreReachesTheReceiverThatWasAway`,
`ShowEdits.AReplacementThatAnApplyFollowsAtOnceIsAcknowledged`,
`test_show_edits.py::test_an_acknowledged_apply_stays_so_after_another_and_a_loss_of_the_store`.

**Cost.** Up to 2 KiB more in each copy of the show.
