# The rig refused an order for a renamed node

**Seen.** After an apply had renamed a grandmaster, `take-over` was refused: no node had that name.

**Cause.** The controller gave the launcher the present name, and the launcher knows the one that the box was started with.

**Fix.** It gives the node's uid too, or the name of the spare that fills it.

**Test.** `test_an_order_reaches_a_node_that_an_apply_has_renamed`.

**Cost.** A launcher of an older build takes no orders from a controller of this one.
