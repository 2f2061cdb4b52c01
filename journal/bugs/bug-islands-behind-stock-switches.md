# Behind other makers' boundary clocks, two islands both said locked

**Seen** Each grandmaster reached one island, and the devices of both said locked.

**Cause** Those clocks drop our TLVs, so no ballot reached a leader, and no word of a quorum reached a device.

**Fix** In a stock election each voter also multicasts, outside PTP, which grandmaster it follows and what time it has. A host that has its time through a stock clock says locked only while most voters name its own grandmaster.
A vote counts for 575 ms by that time, so a recording is worth nothing, and a voter waits 750 ms before it names another. Declarations and the table of seats travel in the same message.

**Test** `BehindStockSwitches.OnlyOneOfTwoIslandsSaysLocked`, `BehindStockSwitches.APartWithoutMostVotersLocksOnceTheyAreDeclaredOff`. The model's hosts now have voters, and its switches forward the votes.

**Cost** Eight datagrams a second from each voter, to 224.0.0.200 on UDP port 5321. A takeover passes through `holdover`. A show with no grandmaster of its own has one voter, and says `holdover` while that is off.
The smaller island says `holdover` and not `unlocked`, as it still has a grandmaster.
