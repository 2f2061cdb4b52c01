# A refused `box replace` took effect later

**Seen.** `box replace` was refused, since no node had that name. An apply gave a node the name, and a late copy was acknowledged. No fault was needed.

**Found by.** The check of the promises.

**Cause.** The API makes the edited file itself. When it could not, it made up a `refused` reply that never reached the controller, so nothing kept it.

**Fix.** The request goes to the controller with the mistake in place of a file (`ApplyShow::mistake`), and is refused like any other apply. So it is not refused from an old store's show either.

**Test.** `test_boxes.py::test_a_replacement_that_was_refused_for_its_name_stays_refused_once_a_node_has_that_name`.

**Cost.** Such a refusal now waits for the devices' disks, and is `unavailable` in a controller's first seconds.
