# Losing one interface stalled the other

**Seen.** Each removal or return cost up to 45 ms of sound at a latency of 20 ms.

**Cause.** The media thread closed and made the packet ring, which waits in the kernel.

**Fix.** The ring is made once, and only bound to each new interface.

**Test.** `test_a_device_keeps_its_packet_rings_when_an_interface_is_replaced`.

**Cost.** None.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
