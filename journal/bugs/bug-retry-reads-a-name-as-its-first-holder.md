# A retry patched the stream that first had its name

**Seen.** A patch was done at one of two receivers, and the store was lost. Its stream, whose name another stream had first, was removed.
The retry was acknowledged, and the second receiver played that other stream.

**Cause.** A retry's unknown name was read as that of whichever stream had been renamed from it.

**Fix.** It is so read only if no other stream has had the name, removed or not. The same goes for devices.

**Test.** `ARetrysName.FollowsARenameUnlessAnotherStreamHasHadThatNameToo`. **Cost.** Such a retry is `superseded`.
