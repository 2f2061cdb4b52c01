# NMOS gave a native sender's port as 5004, and its packets came from another

**Seen.** For a sender whose addresses the show does not fix, IS-05 said `source_port: 5004`. On the wire it was 65379, so a switch's rule made from that would drop the stream.

**Found by.** A reviewer of the fix for [a late leg that was refused](bug-late-leg-was-refused.md).

**Cause.** Such a sender's port is now a digest of its two addresses, and NMOS still gave the group's.

**Fix.** It gives 0, which no packet comes from, just as it gives 0.0.0.0 for those addresses.

**Cost.** The real port is not told, since the controller keeps no record of such a sender's addresses. A show that fixes them gets the real addresses and port.

**Test.** `NmosParameters.GiveASendersPortOnlyWhereTheShowFixesItsAddresses`.
