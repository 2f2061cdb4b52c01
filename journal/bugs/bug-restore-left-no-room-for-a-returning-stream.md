# A restore passed its preview, and stopped half done for lack of room

**Seen.** The backup had a slower link, and a stream that had since been replaced. The restore switched routes, and was then refused for an overload, every time.

**Found by.** An independent test.

**Cause.** The check assumed that the early patch replaces all of today's routes. That patch left alone the outputs whose saved stream the running show lacks.

**Fix.** If the apply does not fit as things stand, the early patch silences those outputs too. Refusing in the preview was the other choice, but would leave the crew to remove the routes by hand.

**Test.** `ARestore.FreesRoomOnOutputsWhoseSavedStreamHasGone`.

**Cost.** Those outputs are silent between the steps.
