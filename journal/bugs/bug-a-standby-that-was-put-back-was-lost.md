# A standby that was put back was called lost

**Seen.** One apply removed a standby and the next added it. The leader never heard it again, though it ran and could take over.

**Found by.** An independent test of the operator's tools.

**Cause.** A node that is added again got a new uid, but a controller speaks under the uid of its own file.

**Fix.** A removed controller whose uid the file has comes back to its position. It has no table or vote that could be stale.

**Cost.** A show in which an earlier build has already added it again stays so, until it is removed and added once more.

**Test.** `Ids.AControllerThatIsPutBackHasTheUidOfItsFile`.
