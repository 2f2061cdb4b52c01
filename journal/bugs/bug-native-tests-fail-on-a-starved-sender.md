# Two tests of native nodes failed when the host starved their sender

**Seen.** At a load of about 120 on 32 cores, the content test of a replaced interface missed 554 packets at a latency of 2 s,
and the native night's wedge played nothing in its last five seconds. No sample was wrong in either.

**Cause.** The tests, not the product. In both, the sender took about a millisecond over each datagram for many seconds, so it
sent fewer than it captured, and its receivers played all that came in time. The kernel carries each datagram across the bridges
on the sender's time, so the night's sender needs a tenth of a core, where a receiver needs a fortieth. Beside 20 busy loops on two cores
it ran for 144 ms in 2 s and waited for a core for 1,917 ms. Beside 8, d874639 and this code both missed over 11,000 packets.
No latency covers that.

**Fix.** What needs a punctual host is asked on the fake clock and by `make realtime`, at the old limits.

- On the real clock, a test of sound asks that every sample that sounded is the right one in its place, and waits for the sound to go on after the faults.
  Its `deadlines` twin asks, as before, that none is missing. The tests of IGMPv2 and of a time that moves by an hour had no twin, and now have one.
- On the real clock, the native nights ask that the route's packets arrive again, in time or late. Their new twins ask that they play.
- The tests that read or forge the night's files use the twin's. One of them needs 10 s of a sound path before the freeze at 13 s, and
  failed twice in three starved runs. In one, the plant took 6 s to start.

**Test.** `test_native.py` and `test_native_rehearsal.py`. With silent joins no longer repeated, the test of lost joins fails on both clocks.

**Cost.** Four more runs on the fake clock. `make test` no longer notices a gap that only the real clock would show, such as
from a call that blocks for over 2 s. `make realtime` does.
