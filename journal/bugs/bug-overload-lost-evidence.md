# An overload lost evidence, and multiplied the memory

**Seen.** With half of every core taken, nodes said that records were lost, the checker that readings were missing, and memory grew fivefold.

**Found by.** A benchmark.

**Cause.** Each packet was a record in two queues whose readers starved. A starved control thread wrote no readings of its clock. And nothing bounded the incidents that waited for the API's thread.

**Fix.** [Lanes write runs](../runs-at-the-source.md), control fills in its readings for the probe, and incidents beyond 50,000 are counted.
A rack's own evidence is not filled in, since its checker tells by their absence that the rack was stopped.

Runs made one false alarm, which the tests caught. Where a sender's evidence broke off, one lane's last packets could be there without the other's. The checker of real shows now takes no packet of the last 200 ms there as unsent.

**Test.** `NodeLog.KeepsAllOfTwentySecondsOfStallsThatItSleepsThrough`, `packet_runs_test.cpp`, `incident_backlog_test.cpp`, and `test_the_lock_of_a_frozen_device_lapses_in_its_records`.

**Cost.** A device's log lines come up to 0.35 s late, and a kill loses that much more of its own evidence. A program that locks its memory holds more for its queues: 240 KB for each output.
