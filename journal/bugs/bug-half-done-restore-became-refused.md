# A half-done restore became refused

**Seen.** A restore ended as `superseded`. After the loss of the store, the same id said `refused`, though outputs were silent.

**Found by.** An independent test.

**Cause.** The keepers saved a refusal, and only the log knew that a step had been made.

**Fix.** The keepers save `superseded` itself.

**Test.** `ARestore.ThatHasSwitchedItsRoutesAndIsThenRefusedIsSupersededThoughTheStoreIsLost`.

**Cost.** None.
