# A node that an apply added had no port, and nothing said so

**Seen.** The apply was acknowledged, and the node never came up.

**Found by.** A review.

**Cause.** The controller did not know which ports a switch had.

**Fix.** A switch reports its ports and its kind of clock. The apply's reply and the `restart` alarm name what is lacking, until the switch has restarted. See [a switch's settings](../switch-settings.md).

**Test.** `test_a_new_node_is_said_to_need_a_restart_and_a_renamed_rack_keeps_its_ports_through_it`.

**Cost.** Four bytes for each port in a switch's report. The restart is still needed.
