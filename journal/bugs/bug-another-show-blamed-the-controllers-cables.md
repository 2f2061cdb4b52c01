# A controller with another show's file or store blamed its own cables

**Seen.** Beside the true alarm, `node-lost` said that it heard nothing, and "Check its two cables and their switches".

**Found by.** A review of the known issues. The case of the store showed on installed nodes, as the first fix was tried.

**Cause.** The monitor took itself for deaf whenever no node of its own show reported.

**Fix.** While an empty store hears another show's boxes, only `other-show` is raised. With another show's store the alarm stays, since its own plant may be off, but advises a look at the file and the store.

**Cost.** With an empty store, only warnings are left. The verdict is still `unknown`.

**Test.** `AnotherShowsFile.IsBlamedAndTheControllersCablesOnlyOnceTheyAreCut`, `AnotherShowsStore.IsBlamedAndNotTheControllersCables`.
