# Running the same nodes on the kernel's network

## Sockets or raw frames

The rig's nodes already have a whole stack down to Ethernet, so the short way was a packet socket under it. That needs
`cap_net_raw` for every device, hides the node from the machine's firewall and tools, and leaves two stacks answering for
one address. So hosts are written against datagrams (`platform::Network`), and the native world gives them kernel UDP.
Raw frames were at first used only at the wall socket, where they are the point. Incoming media has since moved to a
packet ring, for [speed](native-receiver.md).

## Hundreds of joins

Linux allows a socket 20 groups. The options, reasoned rather than measured:

| | Against it |
|---|---|
| raise `igmp_max_memberships` | needs root on every machine |
| a socket for each stream | a system call for each packet, and hundreds of descriptors to poll |
| idle sockets hold the joins, and one socket for each port reads everything (chosen) | it also hears what other programs joined, so the node filters again |

The last reads 64 datagrams in a call, whatever their streams. It was tested with 401 joins on each interface.

## Which clock is the oscillator

Red and blue are often two cards with two clocks, and either may be unplugged. So neither is the oscillator: that is
`CLOCK_MONOTONIC_RAW`, and each stamp is translated to it by reading both clocks just after the stamp is collected. The
kernel's own stamps, which are in the wall clock, go the same way. The price with a card that cannot latch both clocks
at once is the uncertainty of a read across the bus, which may well exceed the 100 ns that we allow. Nobody has measured it.

## What a kernel stamp is worth

We allow 10 µs, which was a guess. Over two Linux bridges, two devices 40 ppm apart fired 3 to 7 µs apart for 12 s,
always with the same sign. A constant error is what PTP cannot see: probably the bridge hands a Sync to its ports one
after another, while a Delay_Req reaches the grandmaster's port at the same point for everyone. Allowing less would
have had both claim a bound that was false.

## Matching a departure stamp to its datagram

The kernel can number stamps, but whether a failed send uses up a number is not documented, and one slip would pair every
later Sync with the wrong stamp. Instead we take the frame back with its stamp, and know it by its PTP header.
