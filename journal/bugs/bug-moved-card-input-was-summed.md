# An apply that moved a card input summed two microphones

**Seen.** The crew had moved the port in JACK's patch bay, and the apply joined it to its new input as well.

**Found by.** An independent test.

**Cause.** The device parted the port only from the input that it had joined itself.

**Fix.** A port whose `card_inputs` change is parted from everything.

**Cost.** A processor that the crew had put before that port is parted too.

**Test.** `test_an_apply_that_moves_a_card_input_parts_the_one_that_the_crew_had_joined`.
