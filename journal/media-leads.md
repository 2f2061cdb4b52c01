# Leads and old bugs in media that were ruled out, or stay open

| | What we found |
|---|---|
| A restarted sender's loop moves by a jump of show time | By reading, that is the design: a loop's jumps are kept by the senders that play it, and one that restarts beside another takes its place from that one. Alone, it has nothing to be in step with. Not run again. |
| A card 104 ppm off | [Mended earlier](counting-a-cards-frames.md). |
| No thread flushes denormal numbers | The card's thread now does, on x86. Only JACK can bring them. No slowdown was measured. |
| An amplifier with no card is Protected | It is true of its routes, and `--listen` and every rehearsal run so. An alarm would need the show to say that a device must have a card. |
| The end of a program's sound misses a short latency | Open. A sound that has ended looks like a program that has stalled. To pad early would cost a recorder a gap at each such stall, to save under a millisecond. It needs a new call in the library. |
| A rack with no controller is silent for a second | Open. It is the wait in which a controller or a keeper can say that its disk is out of date. |
| An apply that moves `card_inputs` loses 3 ms | Open. [Both ends would have to change on one sample](receiver-limits.md). |
| GStreamer takes each tag for a source | Open. RTP has four places for a tag: [three lost before](packet-tags.md#where-it-goes), and by reading, receivers that do not strip padding would play the fourth. |
| A stall overflows a UDP socket | Open. Without `cap_net_admin` the kernel caps the buffer, and a stopped process can keep packets nowhere else. |
| A failover just before a change of delay is forgotten | Open. The old pair of sources has stopped when its deadline comes, and the new pair would have to inherit its hole. |
