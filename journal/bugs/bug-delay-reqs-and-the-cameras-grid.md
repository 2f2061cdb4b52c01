# Delay_Reqs come too fast, and a renumbered camera leaves the grid

**Seen.** A master that allows one Delay_Req a second gets eight. A camera's timestamps are off ST 2110-10's grid by its renumbering.

**Found by.** The list of known bugs (KB90).

**Cause.** A link is measured only by whole exchanges. Frames are on the grid of the camera's own count, and receivers find a frame by taking the renumbering off again.

**Fix.** One exchange a second was tried first: the clock then goes back and forth between locked and holdover. The Syncs in between now [check the link's model](../stock-peers-with-keys.md#fewer-delay_reqs).

We had thought that the camera needed a new field in each packet. It does not: both ends round the renumbering to whole frames, and the camera moves its capture by the rest.

| Option | |
|---|---|
| Round only the timestamp | Not built. The stamp would be up to a frame from the capture. |
| Round up, and capture later | A display kept its old place for 400 ms, and the frames came too late for it: 85 owed packets were lost. |
| **Round down, and capture earlier** | Nothing is lost. The frames keep their numbers, the sender catches up without skipping, and the display moves with no pause. |

**Cost.** A receiver of `a2dd138d` cannot place a renumbered camera's frames.

**Test.** `AMasterThatAllowsOneDelayReqASecond`, and `test_renumbered_camera.py`.
