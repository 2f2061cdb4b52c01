# An NMOS salvo lost all but 256 outputs of a desk

**Seen.** 400 entries got 202, and 256 were made. While those were armed, the desk also refused every recall.

**Found by.** An independent test.

**Cause.** Each activation is an armed change, and a receiver held 256, whatever its outputs. Recalls shared that room.

**Fix.** It holds two for each output if that is more, since an activation may also remove a part of another route. Recalls have as much room of their own.

**Test.** `ADeskOfManyOutputs`, in `cue_room_test.cpp`.

**Cost.** A rack of 0.2.0 still takes only 256. The rest then raise the `activation` alarm.
