# OSC replies looped, came twice, or went to the wrong program

**Seen.** A peer that answered unknown addresses with an error exchanged 10,000 packets a second with the controller. A standby with its own store answered `unavailable` beside the leader's `acknowledged`. Of two programs on one machine, the first was named and answered for the second.

**Found by.** Independent tests of show control.

**Cause.** The gateway answered any address. It kept quiet only for a redirection, which such a standby cannot give. It found the sender by address alone.

**Fix.** Only addresses under `/corvane/` that the controller does not send itself are answered, and ten unreadable packets between two reports. A controller that does not lead answers nothing.
The sender is found by its port too. If that tells nothing, all on the machine are named and answered.

**Cost.** A command with a mistake in `/corvane/` itself gets no refusal.

**Test.** `test_osc.py`.
