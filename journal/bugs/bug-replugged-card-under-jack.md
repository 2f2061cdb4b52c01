# A card that was replugged under a running JACK server stayed silent

**Seen.** For good, with no gap and no alarm.

**Found by.** An independent test with PipeWire.

**Cause.** A port that had gone was taken for one that the crew had parted, and forgotten.

**Fix.** A physical port that goes is awaited and joined again, and its absence is a gap. `--connect` also joins a card that comes after the device has started.

**Cost.** A port that the crew parts from a card is forgotten half a second later.

**Test.** `test_a_card_is_joined_whenever_it_is_plugged_into_a_running_server_and_its_absence_is_a_gap`.
