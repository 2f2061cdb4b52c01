# `deploy` put both grandmasters on one machine

**Seen.** One of them was a device with `grandmaster = true`.

**Found by.** An independent test of the operator's tools.

**Cause.** Placement went by a node's role.

**Fix.** Such a device counts as a grandmaster, both in spreading them and in the refusal.

**Cost.** A deployment that has two together is now refused, until `holds` parts them.

**Test.** `Placement.ADeviceThatMayLead*`.
