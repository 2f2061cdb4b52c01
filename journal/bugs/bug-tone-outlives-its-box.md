# A tone went on after its box had been replaced

**Seen.** For up to ten minutes, through an acknowledged stop and mute.

**Found by.** An independent test of sound cards.

**Cause.** The card's thread makes the tone, and the only thing that could end it went with the device.

**Fix.** `Device::shut_down` ends every tone that the device began.

**Cost.** None.

**Test.** `test_a_tone_ends_when_its_box_gives_its_place_to_a_spare`.
