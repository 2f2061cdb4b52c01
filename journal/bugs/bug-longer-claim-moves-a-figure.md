# Four more bytes in a claim failed two tests of the filters

**Seen.** `test_priority_and_filters_leave_microseconds` gave 8.4 and 8.2 µs under a standing queue, where it allows 8.

**Cause.** The claim had grown by four bytes, which changes what each message meets in the queue. The filters were no worse: over eight seeds the worst error
was 3.9 to 8.4 µs, and 3.9 to 8.0 on d874639. The longest message had also come to fill its datagram exactly.

**Fix.** The claim's five flags share one byte, so it has its former size and the datagram has room again. The test is unchanged.

**Open.** Its limit is near its one seed's figure, and seed 7 is over it on d874639 too. So any change to a message's size can fail it again.

**Cost.** The claim's layout changed again.
