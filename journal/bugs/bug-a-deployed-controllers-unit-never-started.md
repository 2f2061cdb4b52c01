# The unit that `deploy` writes for a controller could not start it

**Seen.** Its command ended at once with "--show requires --red", on `f7a7247f` too.

**Found by.** Repeating another bug with that command. Every test had used the manual's command for machines without systemd.

**Cause.** The unit gives `--show` on the command line, and the interfaces in `--config`. The parser checked that pair before the file was read.

**Fix.** That check is deleted. The node already asks for its interfaces after reading the file.

**Cost.** None.

**Test.** `test_a_controllers_unit_gets_as_far_as_its_interfaces` runs the unit's own command. No test runs it under systemd.
