# A box with its neighbour's key played, and no mute reached it

**Seen.** An amplifier that was given another box's key file started without a word and played its disk's routes. The controller dropped all that it said, and called it lost.

**Found by.** An independent test.

**Cause.** The file names its box, but only `corvane switch` compared that with its own name.

**Fix.** Every node refuses to start with another box's keys, and says whose they are. Programs on the library go through the same check.

**Test.** `test_a_box_refuses_its_neighbours_key_and_says_whose_it_is`.

**Cost.** A plant with no controller whose boxes shared one box's key needs a key for each.
