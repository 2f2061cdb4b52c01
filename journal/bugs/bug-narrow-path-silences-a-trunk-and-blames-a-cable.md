# A narrow path silenced a trunk, and a cable was blamed

**Seen.** The trunk had carrier and time, and no sound.

**Found by.** An independent test.

**Cause.** Nothing tried whether full datagrams arrive, and the path dropped their fragments.

**Fix.** The caller sends padded trials, and calls again with the largest size that comes back. See [ordinary networks](../ordinary-networks.md).

**Test.** `ATrunkOnANarrowPath.PlaysWithin4SWhicheverWayIsNarrowAndWheneverItBecomesSo`, and `ATrunkOnAWidePath.KeepsItsMtuThroughLossStallsAndCuts`.

**Cost.** One full datagram each way in each second. The MTU does not grow again until the caller restarts.
