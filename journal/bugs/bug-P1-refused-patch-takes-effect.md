# A patch was refused, though one receiver carried it out

**Seen.** A patch for two receivers was `refused`, and later `superseded`, while one of them played it. The other had not been
heard since the controller started.

**Cause.** The unheard receiver's part was checked only when it returned, and one refused part made the whole request `refused`.

**Fix.** A request for several receivers is checked against the store's table of each unheard one. If that would not allow it,
nothing is issued and the answer is `unavailable` until the receiver is heard. A request is `refused` only if every part is.
Holding back every swap until all its receivers are heard was rejected: one dead amplifier would stop the rest. So if the store's
table is old too, a part can still fail, and the word is then `superseded`.

**Test.** `Words.NoRackCarriesOutAPatchThatAnUnheardRackMayHaveToRefuse`, `Words.APatchThatOneRackHasCarriedOutIsNotRefused`.

**Cost.** Such a request waits for the absent receiver.

**Checked.** An independent reader found a patch that was still `refused` after one receiver had switched, [now
mended](bug-refusals-that-were-lost-slow-or-false.md), and reproduced [the swap that split](bug-swap-split-after-lost-store.md) after a lost store.
