# A removed rack took over the rack that was renamed to its name

**Seen.** An apply removed `wedge-1`, which stayed plugged in, and renamed `wedge-2` to `wedge-1`. The live rack went silent, and the removed one played its sound.

**Found by.** A tester of the operator's tools.

**Cause.** A box whose node was removed was looked up by its name, and any name of a renamed node fills it. Of the two boxes, the one that had been answered for longer won.

**Fix.** A removed box stays removed if the node that has its name got it by a rename. A node that is added under that name still takes the box.
The first fix also shut out a renamed rack that was removed and put back, as a reviewer of it found. So the node must have had a name that the removed one never had, or go by another name than the removed one did.
That last is for a removal after a swap of names, which a second reviewer found. A third reviewer showed two more, which are open. If the other rack is then renamed back, the removed box is still taken for one that was put back (`removed-box-returns-after-names-go-back`).
And that last rule shuts out a rack that is put back under its middle name (`rack-put-back-under-its-middle-name`). It stays, since the wrong sound was worse.
Three rules on names have each left a case. The show would have to record which box fills a renamed node.

**Still open, and made by the fix.** A rig starts a twice-renamed rack on the disk of the removed rack whose name it has, and it is then silent (`test_kept_disks.py`). The wrong sound was worse.

**Cost.** To put that very box in the renamed node's place, empty its disk.

**Test.** `TwoBoxes.ARemovedBoxDoesNotTakeTheNodeThatIsRenamedToItsName`, and `ShowEdits.ARenamedRackThatIsRemovedAndPutBackPlaysAgain` and `ARackThatIsRemovedAfterASwapOfNamesDoesNotTakeTheOthersPlace`.
