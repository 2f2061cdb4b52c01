# The second of two scenes split when the leader died

**Seen.** Two scenes were recalled at once, and one amplifier had an edit between them. The leader died 100 to 200 ms later. That amplifier took the second scene 2 s after the others.

**Found by.** A reviewer of the fix for [a scene behind an edit](bug-scene-behind-an-edit-missed-the-release.md).

**Cause.** The edit waits for the first scene's sample, and the second scene waits behind it. The other receivers had both scenes in one table, so the first one's release armed them for both.

**Fix.** No table takes a scene while a receiver in reach has it queued behind an edit (`scenes_behind_edits` in `term.cpp`). It goes into all of them in the commit that takes that edit.
If the leader dies first, nobody is armed, and the next gives all one new sample.

**Test.** `Releases.TheReleaseOfOneSceneArmsNoRackForTheNextWhileAnotherHasThatBehindAnEdit`.

**Cost.** Later edits at the scene's other receivers wait behind it, for as long as the one edit does. No format changes.
