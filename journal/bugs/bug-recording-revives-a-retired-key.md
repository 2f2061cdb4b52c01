# A recording, or a lost store, made a retired key work again

**Seen.** An amplifier with a key file of generation 2 was sent generation 1, for the sake of an absent wedge. Once 1 was retired, the amplifier lost its disk. With no controller running, it was played a recording of that update, and followed a stolen grandmaster that had only generation 1.
A recording could give it a later generation in the same way. And a controller that had lost its store accepted the old keys for as long as any node was off.

**Found by.** A reviewer of [the fix for a fresh key file](bug-fresh-key-file-shut-out-a-returning-box.md), which names this as its cost.

**Cause.** A `KeyUpdate` named no power-up of the box, as a directive does. Only the store knew what had been retired.

**Fix.** One rule takes the place of three: a box takes any generation from an update that names its present life, unless it has been told that this generation is retired.
It saves what it was told beside its keys, and says so in its bulletins. A controller takes the retirement from any box of the show, up to the generation that signs that bulletin.

**Cost.** One field in `KeyUpdate`, one in `KeyState`, and one record in `FILE.keys`. Earlier builds skip them. A box of the show that holds the new key can end the wait for absent boxes, by lying.
An update from an earlier build names no life. It is still taken for a generation after the box's oldest, so that a plant can be upgraded.
If the store and every box in reach have lost their disks, nothing knows of the retirement, unless `key retire` has marked it in the file.

**Tests.** `KeyChange.ARecordingGivesNoOlderKeyToABoxThatHasLostItsDisk` and `ARecordingGivesNoLaterKeyToABoxThatHasLostItsDisk`;
`OldKeys.ARetiredKeyStaysSoThoughTheStoreIsLostWhileANodeIsOff` and `ARemovedBoxCannotRetireAKey`; `BoxKeys.ARetirementIsKeptUntilTheBoxIsGivenAnotherKeyFile`.
