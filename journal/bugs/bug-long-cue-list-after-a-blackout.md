# After a blackout, an old cue of a long list came back over the last

**Seen.** Eighteen cues switched one output with no controller, and show time then went back. The second cue's stream returned, and hid every later patch.

**Found by.** A tester of the fix for cues that switched before a blackout, on real processes.

**Cause.** A receiver told only its last sixteen cues as fired. The controller folded those, and the receiver applied the rest over each new table.

**Fix.** It also tells every fired cue that its table still has.

**Test.** `AtTheDesk.TheLastOfALongListOfCuesStaysSwitchedThroughABlackout`.

**Cost.** Eight bytes of status for each such cue, until a controller has folded it.
