# A replaced machine that returned stole the trunks

**Seen.** It and its replacement took each trunk in turn, twice a second.

**Found by.** An independent test.

**Cause.** A hub gave the session to any caller with the key.

**Fix.** The caller in service keeps it until it has been silent for as long as drops the carrier. See [ordinary networks](../ordinary-networks.md).

**Test.** `ASecondMachineWithATrunksKeys.DisplacesNobodyAndTakesOverOnceTheFirstIsGone`.

**Cost.** A switch that restarts from another address waits up to 1 s, or the latency. After the hub's own restart, either machine may win.
