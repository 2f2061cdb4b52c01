# Stalled clocks went on slewing, and went on saying locked

**Seen.** Through stalls of 1.5 s, clocks that said locked came 1.5 to 2 µs apart.

**Cause.** A slew was a rate that only the node's next turn ended. And a status stood until the next, though the node had vouched for only
150 ms. With the slew alone mended, a noisy rate still gave 1,013 ns.

**Fix.** A `Timeline` now holds the end of its slew, and the rate after it, in every world. In the rig on the wall clock, a device's lock or
holdover lapses once it has had no turn for 440 ms. A node that sets a common course keeps slewing, since its neighbours do.

**Test.** `Steering.ASlewEndsByItselfIfTheClockIsNotSteeredAgain`, `AFrozenDevice.EndsTheSlewThatItHadBegun` and
`test_a_device_that_its_host_keeps_waiting_does_not_go_on_saying_locked`.

**Cost.** One comparison more in each reading of a clock. A stall of over 440 ms costs the lock, whatever the show's `grace`. Blocks that
were handed over before the stall keep their marks, and a native node's evidence shows no lapse.

**Checked.** An independent reader tried the tests of real stamps six times, with processes stopped at random for up to 4 s; no lock or bound was found false.
