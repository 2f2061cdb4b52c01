# A take-over was acknowledged by a device

**Seen.** `corvane order take-over amp` was acknowledged, and nothing happened.

**Found by.** A tester of the clients.

**Cause.** Any clock could be given any order.

**Fix.** A take-over that names anything but a grandmaster is refused.

**Cost.** None.

**Test.** `test_one_command_gives_a_quorum_to_a_plant_whose_other_voters_are_off`.
