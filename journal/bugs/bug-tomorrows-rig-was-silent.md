# Tomorrow's rig was silent with the file that was applied tonight

**Seen.** An apply dropped a rack that was listed above the senders. The next `up --disks` with that very file played nothing.

**Found by.** A tester of the operator's tools.

**Cause.** A rig's addresses follow from the positions in its file. A stored show keeps its own positions, so its streams named other nodes' addresses.

**Fix.** If the stored show has any node in another position, the rig leaves addresses open, as it does under `--also`.

**Cost.** The stored show keeps open addresses from then on. The switches' ports are still numbered by the file, so an alarm can name a second cable. That is a known issue.

**Test.** `test_tonights_file_plays_tomorrow_though_its_nodes_are_in_other_positions`.
