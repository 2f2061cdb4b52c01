# Two retries got wrong answers after a lost store

**Seen.** A retry of an acknowledged patch was refused for the name of a receiver that had been renamed twice, and was away. A retry of
edits sent `together` switched one receiver 7 s after the others, and the reply did not name it.

**Cause.** An unknown name waited only for a receiver that had last had it. The receivers that answered from their receipts had no sample to compare.

**Fix.** Once the store has proved to be old, an unknown name is `unavailable` until every receiver is heard. A receiver that a retry reaches
after another has switched is late.

**Test.** `Words.AnAcknowledgedPatchIsNotRefusedForTheFormerNameOfARackThatIsAway`, `Words.ARetryOfASceneNamesTheRackThatItsFirstTryMissedAsLate`.

**Cost.** A mistyped name waits in that case too, though the answer says that the name is unknown. The sample in the late reply is the late receivers'.

**Checked.** In the promise check (`sqlite known 1`) the receiver that had switched was heard only after the retry was accepted, and the reply named nobody as late.
That is now worked out as each receiver takes its queue (`History::note_earlier_switch`, `Words.ARetryNamesARackAsLateThoughTheOneThatSwitchedFirst*`).
