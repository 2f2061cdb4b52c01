# A `declare-off` lapsed while no device was on

**Seen** The order was given while only grandmasters had power. The first device came 4 s later, and never locked (`swarm --replay 77200098`).

**Cause** No time is founded until a device follows, and only a quorum for a leader with a time renewed a declaration.

**Fix** A quorum for a proposal renews it too.

**Test** `ADeclaration.ThatIsGivenBeforeAnyDeviceIsOnLastsUntilOneComes`.

**Cost** None.
