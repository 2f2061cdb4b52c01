# A delay one way hid in what a quick kernel left of its allowance

**Seen.** Under `kernel` stamps in the sim, 1.1 µs one way from power-up, in opposite directions at two devices, left them `locked` 1.2 µs apart.

**Found by.** A reviewer of the fix for small delays in default cables.

**Cause.** Every round trip was allowed 700 ns for the slowest kernel that we had met. A quick one uses 200.

**Fix.** At power-up each node sends 15 trains to itself, and allows twice their median delay, or 700 ns if that is less. In the sim it is told its model's median.
On a host with a load of 87 on 32 cores, the club's nodes measured 310 to 380 ns, and their shortest round trips were 627 to 687 ns over the cables'.

**Test.** `ADelayOneWayFromPowerUp.DoesNotHideInWhatAQuickKernelLeavesOfThatAllowance`.

**Cost.** About 250 datagrams at each power-up. If a host slows down between a node's power-up and a link's first exchange, half the difference enters the bound.
If it speeds up, that much can still hide. An idle host was not tried.
