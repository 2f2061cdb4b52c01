# The rings of a memory port

A switch of our own carries frames between processes in shared memory, since the kernel's cheapest copy costs 2.2 µs and
Stenholt makes 3.6 million a second. The ring had to meet four needs at once:

1. The switch trusts nothing that a node writes, and never waits for one.
2. Both lanes of a device read one copy of each frame, and a stalled first lane must not starve the second.
3. A console's ring must hold 100 ms, which is 20 MB, but 1,200 such rings must not take 24 GB.
4. A frame's time is its PTP stamp, so nothing may alter it.

## Options

Only the last was built. The others were rejected on paper.

| Ring | Why not |
|---|---|
| The rig's: it drops when full, and starts afresh when empty | The slower reader blocks the writer (2). It believes the reader's position (1) |
| A circle that overwrites, sized by the node | It touches all its memory on each lap (3), and growing it needs a protocol |
| A large circle that starts afresh when both readers are up to date | Two lanes with one period and different phases are never both up to date, so it creeps to full size (3) |
| Pointers into a pool that all can read | A prototype saved half a core in all, and showed every stream to every node |
| **A chain of 8 KiB blocks, the last freed used first, the oldest overwritten if none is free** | |

A position is one word: a block's serial number, its place and an offset. A reader copies a frame out, and then checks that the
block still has that serial. So the writer needs the readers' positions only to choose a block, and a false one spoils only
that reader's frames. The copy is not waste: the switch must check a private copy anyway, or the node could change it afterwards.

## Around the ring

- **A socket file for each port, and no hello.** Whatever plugs into `amp-1.red` is on that cable, as a spare box would be. The
  switch never parses a message from a node. It tells the node its address, so a spare needs no show file.
- **The bells are sockets.** An eventfd is cheaper, but both sides share its flags, so a node could make the switch's write block.
  A futex cannot be polled beside a sound card's event.
- **The switch ticks while media flows.** Arming its bells between bursts would have every sender make a system call each millisecond.
- **Times are not clamped.** The first design clamped a node's time to the present. But the switch can be held up between reading
  its clock and reading a ring, so an honest stamp would have been falsified. An early frame now waits, which delays only its own ring.
- **A dead node's memory is freed on another thread,** since it can be 200 MB.

## A port on a real interface

Streams have one packet socket and all else another, so a flood of media cannot age a Sync. The plant knows each of its hosts by
an Ethernet address made from its IP address, and never uses ARP. A rack's card has its own, so the port translates, and answers
the rack's ARP. The other way was to have crews set their cards' addresses, which would have been a wrong default.
