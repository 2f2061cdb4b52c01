# An amplifier gave up its right latency for its sender's wrong one, and echoed unmarked

**Seen.** After a change of `latency`, and with no controller, a sender and one amplifier restarted on empty disks. The sender had the old file.
The amplifier followed it, and played 3 ms before a neighbour that a controller had told.

**Cause.** Between two files nothing says which is right. The neighbour knew, and had no way to say so.

**Fix.** A device that a controller told, and that hears another latency from a sender's file, multicasts its own (`nodes/latency_notice`).
Devices that have only a file follow that. One that hears no notice, and has given up its file's latency for a sender's file's, marks its outputs.

**Test.** `LatencyEdits.AnAmplifierAndItsSenderThatHaveOnlyFilesPlayWithANeighbourThatWasTold` and
`AnAmplifierThatGivesUpItsFileForItsSendersAndHearsNoNeighbourIsMarked`.

**Cost.** A new datagram to the beacons' group, five times a second while latencies differ. Earlier builds count it as malformed.
An output that rightly follows its sender's file is marked too. With its control traffic cut it can still echo, marked.
