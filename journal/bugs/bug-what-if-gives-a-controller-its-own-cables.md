# `what-if` gave a controller cables of its own, though it ran on the desk

**Seen.** In the two-box show it called it `protected` to pull `controller.red`, which was the desk's last cable.

**Found by.** An independent test of the operator's tools.

**Cause.** It did not look at `on`.

**Fix.** A fault on either node, or on a cable of either, falls on both.

**Cost.** A rehearsal and `deploy` give such a controller its own box, so there the answer can be a needless no.

**Test.** `WhatIf.AControllerThatRunsOnADeviceHasThatDevicesCablesAndPower`. The simulator cannot share a box, so the cut itself was tried on installed nodes.
