# A sender whose sound server had died sent silence, and the show was protected

**Seen.** After `jackd` was killed or stalled, the box sent zeros for good. There was no gap and no alarm.

**Found by.** Two testers, one of time and sound and one of the connectors, on real processes.

**Cause.** A sample that the server had not delivered became a zero, and only the box's own log counted it.

**Fix.** A packet in which every channel lacks some sample is not sent, so its receivers report a gap. The `input` alarm names the box.

**Test.** `test_a_sender_whose_server_has_died_is_named_and_its_silence_is_a_gap`.

**Cost.** An overrun at the input now silences whole packets, up to 2 ms more than it lost, and fails the verdict. Samples that only one channel lacks, when its declared delay changes, are still sent as zeros.

**Checked.** A tester of this fix found that a stream which an apply added after the server had gone was still sent as zeros. After 3 s it is now a gap and an alarm too: `test_a_stream_whose_port_cannot_be_made_is_named_too`. Stalls, a change of period, boots and applies held.
