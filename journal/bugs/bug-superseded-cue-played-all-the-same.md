# A cue that "did not switch" played on, as a route that no list showed

**Seen.** Two edits with `if_version` were armed for one time at one rack. The second ended `superseded`, and its microphone sounded all the same.
A conditional removal that shared its time with a recall left the output silent and the recall `pending`. A conditional swap of two racks switched only one, after a patch of a free output at the other.

**Found by.** An independent test of the fix for [an armed edit's `if_version`](bug-armed-edit-ignores-its-if-version.md), which made it. No release had it.

**Cause.** The switcher patches cues 60 ms ahead. The table erased the second as the first fired, and the switcher did not patch again. Each rack also judged the condition alone.

**Fix.** That fix is undone. Teaching the forecast to drop the same cues would not have kept two racks together.

**Cost.** The older bug is open again.

**Test.** `ArmedForAVersion.*`.
