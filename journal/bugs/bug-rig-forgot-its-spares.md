# In the rig, a node whose box had been replaced was silent on every later night

**How it showed.** After `box replace wedge spare-1`, the next `corvane up` on the same `--disks`, or from the export, said that the wedge was lost.

**Found by.** A tester of the operator's tools.

**Cause.** The rig started each place as the box of the node's own name, which the controller then released as the replaced one.

**Fix.** A place starts as the box that its disk names, or else as the show file's `box`. An order finds such a node by its uid.

**Cost.** A node of the rig reads its disk once more at power-up.

**Test.** `test_a_spare_is_still_in_its_place_tomorrow_by_the_same_disks_or_by_an_export`.
