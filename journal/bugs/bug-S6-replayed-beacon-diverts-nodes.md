# One recorded beacon cut the plant off from its controller

**Seen.** A guest with no key repeated one beacon from its own address. After the controller's next restart the nodes
reported to the guest, and nothing was acknowledged.

**Cause.** A node took a controller's address from the source of any authentic beacon, which the tag does not cover.

**Fix.** A beacon states its controller's two addresses, and nodes and other controllers drop it if it comes from
elsewhere. A beacon of an earlier build has none, and is taken only until that controller has sent one that has.

**Test.** `test_diversions.py::test_a_node_that_hears_a_recorded_beacon_first_still_finds_its_controller`.

**Cost.** Two more fields in `Beacon`, which earlier builds skip. If a controller is put back to an earlier build and to
a new address at once, the nodes find it only when they restart.

**Checked.** An independent reader read the change and reran the case, and tried no new attack.
