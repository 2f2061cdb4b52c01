# The network

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/design/network.md) is shorter.

Red and blue are each a tree of switches, and they need not be the same tree. The frames on every cable are ordinary
Ethernet, IPv4, UDP and IGMPv3. To look at one:

```
build/corvane rehearse shows/club.toml scenarios/quiet.toml --sim --out out/look --pcap foh-desk.red
tshark -r out/look/pcap/foh-desk.red.pcap -d udp.port==5004,rtp
```

| Part | Where |
|---|---|
| frames, checksums, IGMP, ARP, the pcap format | `src/wire/` |
| a port's line rate, buffer and priorities | `src/fabric/egress_queue.hpp`, one for each port of every node |
| the two ends of IGMP on a link | `src/fabric/subscriber.hpp`, `querier.hpp` |
| the multicast and unicast tables | `src/fabric/multicast.hpp`, `stations.hpp` |
| the switch; a host's stack | `src/fabric/switch.hpp`, `host_stack.hpp` |
| frames in transit, and the playing of the queues | `src/fabric/frame_pool.hpp`, `transmitter.hpp`, `port_bank.hpp` |
| the process of [`corvane switch`](../../docs/manual/switch.md) | `src/switching/` |

## Addresses

A stream's groups are in the show's ranges, by default 239.1.0.0/16 on red and 239.2.0.0/16 on blue, on UDP port 5004, and [follow from its uid](live-show.md#identity).
On real gear they come from a UDP port of 61000 or more, [which ties the two legs](media.md#one-sender). There a node has whatever address its interface has, and controllers send a beacon to 224.0.0.200 twice a second.
If two machines run as the same controller, the one that stands by sends none while the other may lead.
In every plant the [release of a scene](routes.md#scenes) goes to that group too.
In a stock election so do the votes, on UDP port 5321.
In a modelled plant the first node is 10.1.0.1 on red and 10.2.0.1 on blue, and the others follow in order. There a node's Ethernet address is 02:c0
and then its IP address, so ours never send an ARP request. They answer a guest's.

## Queues

| Class | Our DSCP | A modelled switch puts in it |
|---|---|---|
| timing | 46 | PTP, known by its UDP ports |
| control | 40 | our control messages, known by their port; IGMP and ARP; marks 40 to 45 |
| audio | 34 | marks 34 to 39, and 46 and up, which is how much installed gear marks its audio |
| bulk | 26 | control messages that have video's mark: [what many devices send at one instant](routes.md#on-the-cables). To a scenario's faults they are control. Another maker's switch queues them with video |
| video | 26 | marks 26 to 33 |
| other | 0 | everything else |

The show's `dscp` changes what our nodes send, from when they get the edit. Modelled switches put the marks that the show had at their
power-up in the audio and video classes. If those two share a mark, both are audio there, for scenarios' faults too.

Priority is strict, but a frame on the line is never interrupted. A frame takes the line for its own length, its
padding, its check sequence, its preamble and the gap after it. The classes share the port's buffer. When that is full,
a frame pushes out the newest frames of lower classes, or else is dropped itself.

## Multicast

A stream goes only to ports that have joined it, from the source that they named. Nothing is flooded but broadcasts and
224.0.0.x. PTP ends at each switch, unless the show makes it [another kind](timing.md#switches) than a boundary clock.

- **A join** is believed at once. A switch that does not have the stream asks every neighbouring switch, and withdraws
  the question from the rest when packets come from one. So a join takes one trip to the sender, and in the steady
  state only the switches on the path know of a stream. If it falls silent for 0.5 to 1 s they ask everywhere again.
- **Loss.** A change is sent eight times in the first 254 ms. Everything that is wanted is sent again every 250 ms,
  when asked, and when carrier returns. A switch asks as soon as it has power.
- **A leave** only raises a doubt, and so does a second's silence. The switch then sends a query with a fresh number, and
  stops the stream when the answer is "no" with that number. So no lost, late or replayed message, and no cut of any
  length, stops a stream that is wanted. The number travels in an RFC 9279 extension, which other gear ignores.
- **Guests**, whose reports lack the extension, get the standard rule: the stream stops after 0.25 s of unanswered
  queries. A guest that has been silent for 30 s is queried. IGMPv1 and v2 reports count as joins from any source.
- **Carrier.** A port keeps its streams through 60 s without carrier, so that they are there with the first frame.

A switch remembers at most 16,384 memberships for each trunk, and 5,000 for any other port.

## Unicast

Switches learn which port each Ethernet address is behind, and flood what they have not learned. So unicast crosses a
switch from the moment that it restarts. A port to one of our own hosts is spared the flood once its address is learned.

## The edge

A port that does not lead to a switch has a guard (`src/fabric/port_guard.hpp`). A host's port lets in only that host's
addresses, and a wall socket's lets in none of the plant's. Of all that is not media, either lets in 5,000 frames a
second, after a burst of as many. A controller's has no such limit. What a guard stops counts as `unwanted`.

## The switch process

One thread runs all the switches of a process. A turn takes in what every outer port has, forwards it from the leaves to
the root and down again, and hands over what has arrived. So a frame crosses the whole process in one turn, and is not copied between its switches.

- **Queues are played as of each frame's own time**, up to the start of the turn. A late turn changes when frames are handed over, and not how long they queued or which were dropped.
- **While streams flow**, a turn comes at each tick, and a host that sends no media is read in one turn of four. With no streams, the process sleeps until a node rings.
- **A turn wakes the control threads of eight nodes at most**, so that a message to all does not hold up the media. None waits over 15 ms.
- **A device's alarm** is read with its rings. Once that time is past, the switch wakes the [standby lane](media.md#two-lanes).
- **No frame is handed over** before its last bit would have arrived.
- **Stamps.** On a memory port they are the frame's times, exactly. An interface or a trunk makes its own, and reports a departure later.
- **Round the queue.** A frame from another process goes round a queue that has been played 5 ms past it. After a stall of over 2 ms, so does one that finds the buffer full, for as long again, up to 100 ms. The log counts both, and so does a rehearsal's report.
- **A rehearsal** gives each switch a [modelled chassis](../../docs/lab/worlds.md), and models both halves of each host's cable in the switch's process.

### Limits on a host

A host on a memory port has no network card, so its frames first pass a queue like a switch's, at its link's rate
(`src/switching/host_queue.hpp`). PTP passes that queue by, since a card stamps after it.

| A host's | Limit | Beyond it |
|---|---|---|
| frames in all | its line's rate, with none counted as shorter than 512 bytes or 1 µs | They wait in its ring, until it overwrites them. |
| audio, for each stream | 16,000 packets a second, twice what any stream needs. A burst may run ahead by the show's latency. | dropped |
| frames to one node | 250 Mb/s, and an eighth of that for IGMP | They wait up to 0.5 s, and are then dropped. |
| broadcasts, and multicast that is not a stream | 500 a second | the same |

The last two do not apply to a controller. Video has only the first, so a sender that floods its own routed stream with video's mark
can cost other pictures on the links to its receivers, and takes processor time for each copy.
Audio is limited for each stream, so seven full-sized streams at that limit fill a 1 Gb/s link, and their receiver then loses other senders' packets too.

## Counters

Every frame that a node drops is in exactly one of these, for its port, in the evidence.

| Counter | The frame |
|---|---|
| `malformed` | did not parse, or failed a checksum |
| `unwanted` | was sound, but nobody here or beyond had asked for it. A stream with no route ends so, at its first switch, as does audio that a stalled switch has held for longer than the latency, or control traffic for over 0.5 s |
| `overflowed` | found the buffer full, or was pushed out of it |
| `no_carrier` | was sent to a port without carrier |

There is no frame check sequence. In its place every hop verifies the IP, UDP and IGMP checksums, and compares the
Ethernet header with what the IP header implies. That catches any one flipped bit. It is weaker than a CRC against
several: two flips in the same column can cancel. A frame's bytes never change, so one process checks them once, as they
are copied in. In the sim that serves all the hops, as it does for media that crosses the rig's trunks
[by reference](../../lab/rig/README.md#cables). A corrupted frame is a new copy, and is checked afresh.

## Limits

- There is no spanning tree. A show with a loop is refused when it is loaded.
- There are no VLANs, jumbo frames or IPv6.
- Anyone on a port can ask for any stream, and a trunk is trusted wholly: see [security](security.md).

`build/bench/switch_rate [SHOW]` measures how many frames a switch sends on one core, also under a show's own routes.
`bench/switch-process SHOW` measures the processor time of whole switch processes, with their rings: [the journal](../switch-process.md#speed) has its runs.
