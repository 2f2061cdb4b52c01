# A live patch that overloaded a machine's trunks was accepted

**Seen.** The controller checked each link of the show, but knew nothing of the machines. Patches and scenes on the show's own links were already refused.

**Found by.** A review.

**Cause.** Only `deploy` counted trunks, and only for the file's routes.

**Fix.** The machines' switches report their nodes, trunks and bandwidth, and admission counts with `deploy`'s own tally. See [one price for a packet](../packet-price.md).

**Test.** `test_a_deployed_plant_refuses_what_its_trunks_cannot_carry_and_names_a_node_that_has_no_port`.

**Cost.** A switch's file has a new key, `bandwidth`. A machine's trunks are not checked until its switches have that, and have reported to the leader.
