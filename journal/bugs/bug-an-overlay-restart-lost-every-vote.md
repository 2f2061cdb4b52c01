# A plant on overlays that was restarted whole had no quorum of voters

**Seen.** It played, but stayed FAILING on provisional time until `order declare-off`.

**Found by.** An independent test of deployment.

**Cause.** A seat is known by its box's MAC addresses, and each new veth had a random one.

**Fix.** They are derived from the machine, the node's first name and the network.

**Cost.** A plant that is deployed already changes its addresses once more.

**Test.** `test_a_nodes_hardware_addresses_outlast_a_restart_of_its_overlays`.
