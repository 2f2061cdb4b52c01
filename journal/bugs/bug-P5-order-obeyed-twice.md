# An order was obeyed twice

**Seen.** A late copy of a `take-over` moved the lead again.

**Cause.** A node remembered only its last order, and the rig none.

**Fix.** The store keeps the last 256 orders that were obeyed, and each node its last 64, in memory. In the rig the launcher
presses the buttons, and remembers them. Another order under the same id is refused.

**Test.** `test_orders.py::test_a_late_copy_of_an_order_is_not_obeyed_again_though_the_store_is_lost`.

**Cost.** An order's answer waits for one commit. If the store is lost and the node has restarted too, a copy is obeyed again.

**Checked.** An independent reader read that, once the store was lost, another order under an old id was acknowledged and not
obeyed, and the test showed it. A node now knows an order by its id and its contents.
