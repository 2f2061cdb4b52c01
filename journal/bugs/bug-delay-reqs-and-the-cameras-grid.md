# Delay_Reqs come too fast, and a renumbered camera leaves the grid (open)

**Seen.** A master that allows one Delay_Req a second gets eight. A camera's timestamps are off ST 2110-10's grid by its renumbering.

**Found by.** The list of known bugs (KB90).

**Cause.** A link is measured only by whole exchanges. Frames are on the grid of the camera's own count, and receivers find a frame by taking the renumbering off again.

**Fix.** One exchange a second was tried first: the clock then goes back and forth between locked and holdover. The Syncs in between now [check the link's model](../stock-peers-with-keys.md#fewer-delay_reqs). Nothing was tried for the camera: frames on the other grid need a new field in each packet, which older receivers could not place.

**Cost.** None.

**Test.** `AMasterThatAllowsOneDelayReqASecond`, and `renumbered-camera-leaves-the-grid`, which is expected to fail.
