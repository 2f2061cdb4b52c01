# NMOS gave a native sender's port as 5004, and its packets came from another

**Seen.** For a sender whose addresses the show does not fix, IS-05 said `source_port: 5004`. On the wire it was 65379, so a switch's rule made from that would drop the stream.

**Found by.** A reviewer of the fix for [a late leg that was refused](bug-late-leg-was-refused.md).

**Cause.** Such a sender's port is now a digest of its two addresses, and NMOS still gave the group's.

**Fix.** The first fix gave 0, which a switch's rule cannot use either. The controller knows where it last heard each device, so NMOS now works the port out from that.
A sender whose port changes gets a new version.

**Cost.** It is still 0 until this controller has heard the device on both networks.

**Test.** `NmosParameters.GiveASendersPortOnlyWhereTheShowFixesItsAddresses`, and `test_nmos_gives_the_port_that_a_senders_packets_come_from_though_its_address_changes`.
