# Two shows with one name played each other's sound

**Seen.** Each stage had its own keys, and the second's amplifier played the first's mix.

**Cause.** Groups and SSRCs followed from names alone.

**Fix.** `key new` writes a random `plant` number, which outlives changes of keys. Senders and receivers mix it into the
SSRC. Key files from before have no number, and behave as before.

At first the modelled cables did not know the number, so they recorded no harm in a plant with keys, and the checker called
cut packets owed. `test_a_cut_in_a_plant_with_keys_excuses_what_it_took` guards that.

**Test.** `test_a_device_does_not_play_another_plant_that_has_the_same_show_file`.

**Cost.** New key files have a line that older builds refuse. A node with no keys, or another plant's, does not play a
keyed plant's streams.

**Checked.** An independent reader changed the keys of a running plant, and restarted a receiver on its saved keys; it held.
