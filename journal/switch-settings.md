# A switch's settings

## The problem

Seven cases had one cause. `corvane switch` copied the latency, the links' rates and the marks from its file as it started. Only a boundary clock of the show took anything from a controller, and then only its timing and one copy of the latency.

## The options

| Option | |
|---|---|
| Report a digest of the starting settings, and ask for a restart after any change | Least code. But a longer latency is what a crew applies when its machines stall, and a restart of each network in turn is the last thing that it wants then. Not built |
| Take the latency from the devices, through the memory ports | The tick already did so. A hub has no device, and a device's word may be false. Deleted |
| Open ports while running | Every table of a switch, and its clock, is sized by its ports. Not built |
| **All but the ports and the kind of clock are live. Those two are reported, and the controller compares them** | Chosen |

`control::Forwarding` is all that a switch's way with frames takes from the show. The same function makes it from a file and from a stored version. The switch has one copy, and its ports follow that at the end of a turn, so a frame costs no more than it did.

**A line is known by a name**, and not by a uid. A machine's switch has only its services' names, and a hand-written file gives a twice renamed node another uid. The controller sends a switch only the lines that it has named.

**What a version takes away is taken 5 s later.** Devices change their latency at a sample up to 1.8 s ahead, and a slower link may still carry routes that the same apply removes.

**A simulated switch that is no boundary clock stays silent**, as another maker's would. It has no queue that depends on the latency. The reports of a real one are kept from the alarms, since it cannot say who answers on its ports.

**A switch with no key had never been heard at all.** It signed its reports with an empty name, so the controller took it for a stranger. Only the case of a unicast feed showed that. And a renamed switch would not start with its old key: it now goes by that key's name.

## The test

`tests/switching/settings_test.cpp` applies a change of each key, by the controller's own `SwitchServer`, to each of four kinds of switch. It then compares what can be seen from outside with a switch that started so.

## Leads

- The tick, a new `ptp_domain` on a deployed plant, and `dscp` on trunks were all this fault.
- A camera's stall that cost other cameras' packets behind a small buffer was not reproduced, and is not ruled out. A sender may catch up at a rate that fills a link, whatever that link's buffer.
- On Linux bridges, a rack whose IGMP is cut still loses a stream that its neighbour leaves. The bridge prunes a port that does not answer, as the standard says, and the rack cannot be heard. Only a neighbour that never left could prevent it, and then no link's load could be counted.
