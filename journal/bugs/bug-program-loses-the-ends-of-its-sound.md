# A program's first and last samples never sounded

**Seen.** A clip lost up to a packet at each end, although every sample had been accepted. By reading, `corvane_close()` also dropped all that had been sent ahead.

**Found by.** An independent test of takes and the library.

**Cause.** A packet was left out unless the program had written all of it.

**Fix.** The rest of such a packet is silence. The last one goes once the program has written nothing for three quarters of the longest latency, or closes the device. If the program was only late, the next packet is left out, so that receivers report a gap. `corvane_close()` waits until everything has been captured.

**Cost.** A program that is later than three quarters of the latency, in the middle of a packet, now has a gap of two packets where it might have had none. Closing takes up to half a second longer. Where latencies differ much, the sender has passed over the last packet by then, so it is sent only if the device is closed in time. To go by the shortest latency was tried, and put a hole in every buffer of a live program.

**Test.** `PartialPackets.*`.
