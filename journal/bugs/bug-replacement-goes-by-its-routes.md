# `box replace` had the wrong word, for reasons that were not the spare's

**Seen.** It stayed `pending` while the sender of one of the node's routes was off. If the crew patched or removed such a route meanwhile, it ended as `superseded`, though the spare had the place.
And a sender's replacement was acknowledged though the spare could not read its WAV, and sent nothing. That did raise the `input` alarm, and its routes reported gaps.

**Found by.** A reviewer of [the fix that makes a spare prove its routes](bug-replacement-acknowledged-on-one-network.md), and the check of the promises.

**Cause.** The spare's part was awaited like a patch of all its routes. Nothing looked at a sender's inputs.

**Tried first.** An apply's part that changes no route could not be overtaken. That also acknowledged applies whose altered streams had never played, in 10 nights of 300.

**Fix.** The spare's part changes no route, so nothing overtakes it. It waits until the spare has proved the routes that the node has by then, but for those whose senders are out of reach.
A spare that reports trouble with an input keeps it `pending` too, with the trouble as its reason.

**Cost.** A later apply that alters only a spare's streams or its latency waits for the same.

**Tests.** `ShowEdits.AReplacementDoesNotWaitForASenderThatIsOff`, `APatchOfARouteThatASpareHasYetToProveDoesNotSupersedeTheReplacement`,
and `test_the_replacement_of_a_sender_is_pending_until_the_spare_can_read_its_file`.
