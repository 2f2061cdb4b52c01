# An NMOS activation of a stereo stream took the crew's delay off its second output

**Seen.** Output 1 had no delay and output 2 had 262 ms. After the activation neither had any.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** It was one edit, with the delay of its first output.

**Fix.** It is cut into an edit for each delay. Disabling its receiver removes all the parts, and enabling it brings them back. An output that has only its device's delay still goes with the first, as an older test requires: the routes do not say whether the crew chose that.

**Test.** `test_an_activation_keeps_the_delay_of_each_output`.

**Cost.** After a restart, each part belongs to the receiver of its own first output.
