# A refused patch played after a lost store

**Seen.** Twice in one night of the promise check (`sqlite known 2701`). A patch was refused while its receivers were cut off from the controller. The store was lost, and the new one
heard those receivers and no others. A late copy was acknowledged, and played over an acknowledged route.

**Found by.** The check of the promises. The same hole for an apply was found by reading.

**Cause.** A refusal waited a second for its receivers, and was then left with other devices. A new store grants a request as soon as the request's own receivers are heard.

**Fix.** A refusal is `pending` until the devices that have saved it include one that any later store must hear before it grants the request
([the table](../../docs/design/routes.md#what-the-crew-can-ask)). For a patch those are its receivers. The wait is in the store, under `unsaid/`, so it outlives the leader.
A receipt may now be of a refusal that was never said, so a retry is refused from one only when its receivers have been heard, and none has taken it.

**Not chosen.** A majority in place of an absent receiver. An old copy of the store looks just like a restart, so every leader would have to hear most devices
before any patch. A load-in with a few devices on could then patch nothing.

**Test.** `Words.ARefusedPatchDoesNotPlayWhenOnlyDevicesThatMissedItsRefusalAreHeard` and the five after it, and `WordsWithStageBoxes.*`.
`Words.OtherDevicesKeepARefusalWhoseRackHasJustBeenCutOff` expected `refused` while the rack was cut off, which was the bug. It now expects `pending`, and the rest is as it was.

**Cost.** A mistake in a patch for a receiver that has gone, has no show time or cannot save is `pending` until it can, with the reason in the reply. A right patch would be too.
So is a refused apply while about half the devices or all receivers are away, unless it names them as off. A refused apply writes each device's table twice, and a refused
scene request writes up to six more tables. The store has a new kind of record, which an older build ignores: it would refuse a retry at once.

**Left.** A refusal that names no receiver of the show has no disk that a later store must read: see the [limits](../../docs/design/routes.md#limits),
and the case `refused-name-plays-once-it-is-given`. Giving it to every receiver would let any absent one hold up every mistyped name, and would still miss one that is added later.

**On the way.** A repeated refusal now waits too, and `swarm --harsh --copies --replay 91700041` saved its scene meanwhile. The evidence then had it as a new refusal
of a scene that existed. The pending reply now gives the reason, so `Door` knows a repeat as it does once that is said.
