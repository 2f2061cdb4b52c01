# Under JACK, a device went on waiting for a card that the crew had replaced

**Seen.** The crew joined the outputs to a new card and then unplugged the old one. The new card sounded, but the show was FAILING with false gaps, and `--listen` was silent. After any change of card, ports that an apply added waited for the old one.

**Found by.** An independent test of [the last fix](bug-jack-misjudges-the-crews-patch.md), which made both.

**Cause.** A port counted as lost while the first of its cards was away, whatever other card it fed. The list of the card's channels was never renewed.

**Fix.** A port has lost its card only if it is joined to no card. An apply numbers the channels anew if none of the old ones exists, no port has lost its card, and a port is joined to another card.

**Cost.** A headset that is joined to an output hides the loss of that output's main card, as in `f7a7247f`: to the device, that is the same as a change of cards.

**Test.** `test_a_card_that_was_joined_before_the_old_one_went_replaces_it` and `test_ports_that_an_apply_adds_go_to_the_card_that_replaced_the_first`.
