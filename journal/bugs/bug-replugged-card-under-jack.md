# A card that was replugged under a running JACK server stayed silent

**Seen.** For good, with no gap and no alarm.

**Found by.** An independent test with PipeWire.

**Cause.** A port that had gone was taken for one that the crew had parted, and forgotten.

**Fix.** A physical port that goes is awaited and joined again, and its absence is a gap. `--connect` also joins a card that comes after the device has started.
That first went by place in the server's whole list of ports. An independent test showed that JACK gives a second card the lowest free slots, so outputs 3 and 4 were mixed into the first card's 1 and 2.
Now only the first card that was seen is joined late.

**Cost.** A port that the crew parts from a card is forgotten half a second later. A second card that comes late is joined by hand, or by a restart.

**Test.** `test_a_card_is_joined_whenever_it_is_plugged_into_a_running_server_and_its_absence_is_a_gap` and `test_a_second_card_that_is_listed_first_brings_no_other_output_to_the_first_card`.
