# After an upgrade, a change of a device's delay reset the crew's

**Seen.** Under 0.2.0 a route named its device's own delay, and the crew gave it 5 ms. After the upgrade a file changed only the device's delay, and the route lost the crew's.

**Found by.** An independent test of [the earlier fix](bug-same-file-resets-a-delay-after-an-upgrade.md).

**Cause.** To a rack, such a route names no delay. Once its delay was no longer the device's, it seemed to name one for the first time.

**Fix.** The route counts as naming none for as long as the file gives it that delay. `pins_delay` was only ever set where the two delays are equal. It now reverses the rule in both cases, so no field is added, and the rack, the preview and the checker read it alike.

**Test.** `test_a_devices_delay_leaves_the_crews_after_an_upgrade`.

**Cost.** If the first file after an upgrade really begins to name the device's former delay, that sets nothing, as in 0.2.0.

**A review of the fix** found that a route which a file then widened kept the mark, so its new output kept a delay that the crew had left there. The mark now goes when the width changes, and the file's delay is set on all its outputs.
`test_a_route_that_is_widened_after_an_upgrade_has_its_delay_on_every_output` shows it.
