# In the rig, a spare on another node's cables took no order, and was forgotten on the next night

**How it showed.** The wedge's spare was on an array's cables. An order for the wedge stayed pending, one for the array pressed the spare's button, and on the next night the wedge was silent.

**Found by.** A reviewer of the fixes for the rig's spares and orders.

**Cause.** The rig took a node's box to be on that node's cables.

**Fix.** Each process tells the launcher which spare it is, and an order goes there. A disk's box starts again if it has the place of any node of the show.

**Cost.** None. A rehearsal on several machines finds only the spares on the controller's machine in this way.

**Test.** `test_a_spare_on_another_nodes_cables_takes_its_own_orders_and_is_in_its_place_tomorrow`.
