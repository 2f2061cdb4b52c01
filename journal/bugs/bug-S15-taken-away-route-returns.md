# Three refused patches played, after an older store came back

**Seen.** Seed 770080, as clang drew it, on 1477d47: from 7.8 s amp-2 ran routes that nobody had asked for, by the checker.

**Cause.** The product was at fault. Today's checker finds the same three violations in the evidence of that build.

| At | |
|---|---|
| 6.39 to 6.41 s | The switches are frozen. Patches for amp-2 wait in its queue, among them a swap to channel 2 and a delay of 1,929 samples. |
| 6.653 s | An apply removes their stream. It reaches no node. |
| 6.659 s | The patches are `refused`. Only the store knows. |
| 7.148 s | The controller starts on an older store, which has the queue and lacks the apply. |
| 7.80 to 8.26 s | It issues the queue, and amp-2 plays that channel and that delay. |

So it is [K9](bug-K9-refused-then-takes-effect.md) by another road. The checker named the acknowledgement at 3.3 s only because
that was the last one for those outputs. The night held on d874639, but the bug was still there: a smaller night shows a
patch that is `superseded` in the same way, and plays two seconds later.

**Fix.** K9's. A request that is turned away in a queue gets its last word only once the receiver's disk has the receipt.

**Test.** `plant.ShowEdits.AQueuedPatchThatAnApplyVoidsGetsNoLastWordThatAnOlderStoreCouldBelie`, which is that smaller night.

**Cost.** K9's.
