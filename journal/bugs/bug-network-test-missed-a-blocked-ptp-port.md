# `network-test` passed a network that blocked one of PTP's ports

**Seen.** With UDP port 319 or 320 dropped, it said that the show would play. No device got a time.

**Found by.** The check of the promises.

**Cause.** One answer, to either its Sync or its Follow_Up, was enough.

**Fix.** The answer says which port was heard, and both must be.

**Cost.** None. A responder of an earlier build names no port, and is believed as before. PTP is still tried one way only.

**Test.** `test_ptp_fails_if_either_of_its_two_ports_is_blocked`.
