# Installed nodes on real machines

**The question.** One host has neither silent deaths nor unsynced writes, and its paths never stall. Does narrow Stenholt, as `deploy` writes it, play 99.99% of its owed packets at 100 ms on 12 borrowed
virtual machines, through power cuts, a pause, a partition and a replaced machine, and lose nothing that was acknowledged? Does it at an MTU of 1,500? If so, do ten sites fit on at most 100, at 250 ms?

**Declared beforehand.** 100 ms for Stenholt and 250 ms for ten sites, with no `grace`. The crew is that of `an-hour`, with a fresh seed. A fault excuses only the routes that have an end on its machine,
from 2 s before it until 2 s after it, or after a power cut until 2 s after the node has show time again.
