# A replaced box that stayed on its cables broke `election` and `play`

**Seen** An apply gave a voter's place to another box. When the grandmaster failed, `corvane check` said that the old box did not follow the new one, and that it owed its stream.

**Found by.** A reviewer of the checker's rules for seats.

**Cause** Both were wrong. The box stopped, as [it should](../../docs/manual/spares.md#two-boxes-claim-one-node), but the last status in its evidence stayed `locked`. And the checker took a spare to be outside the show until it was named, but the first box to be inside for ever.

**Fix** A box that stops reports `unlocked` and `no-show-time`. The checker takes the first box to be outside the show while it may be running a version that names another.

**Test** `AReplacedBox.ThatStaysOnItsCablesSaysThatItHasNoTimeAndIsOwedNothing`.

**Cost** The checker asks of such a box only what it asks of a removed one.
