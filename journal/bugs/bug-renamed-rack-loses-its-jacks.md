# A renamed rack fell silent when the switches restarted

**Seen.** The running rack asked for `amp.red`, and a switch that had restarted with the new file offered only `left.red`.

**Found by.** An independent test.

**Cause.** A jack was named after its node's present name alone.

**Fix.** A jack's socket has a hard link for each name that the node or its box has had, unless another node has it. `--interface`, a wall socket's interface and a switch's uplink go by the same names.

**Test.** `test_a_new_node_is_said_to_need_a_restart_and_a_renamed_rack_keeps_its_ports_through_it`, and `MemoryPorts.AJackAnswersToEachOfItsNamesButTakesNoneFromALiveSwitch`.

**Cost.** None. A hand-written file gives only one former name, so after a second rename start the switch from an export.
