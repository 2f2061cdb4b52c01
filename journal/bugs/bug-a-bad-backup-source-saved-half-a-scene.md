# A backup source that did not fit saved half a scene

**Seen.** A scene was saved with given routes, one of them its own backup. The answer was `superseded`. That receiver kept its old part of the scene, and the others took the new.

**Found by.** Reading why a restore's scenes were run on drafts.

**Cause.** A save skips the draft, since its routes have been checked. But nothing had compared a backup source with its route.

**Fix.** The intake compares them, for a save and a restore alike, and refuses the whole request.

**Cost.** None.

**Test.** `LargeRequests.ABackupSourceThatDoesNotFitRefusesTheWholeSave`, `test_large_scenes.py`.
