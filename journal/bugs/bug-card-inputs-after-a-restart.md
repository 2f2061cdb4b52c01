# After an apply, a restart of a stage box put other microphones on its streams

**How it showed.** A box with `--card` sent `drums` from inputs 1-2 and `vocal` from input 3. An apply gave `drums` a third channel, which was joined to input 4.
After a restart, `drums` had inputs 1-3 and `vocal` had input 4. The routes were acknowledged, and no alarm was raised.

**Found by.** A tester of the clients.

**Cause.** Ports were joined to the card in the order in which they were made, and that order was only in the box's memory.

**Fix.** The show keeps each channel's card input (`show/card_inputs.cpp`), and a box joins its ports by that. The box's own disk would not have served a spare.
An export writes `card_inputs` where they are out of order, or a plant that was started from it would have had the same fault. Ports that are wired by name are as they were.

**Cost.** A key in the show file, and a field in the stored show and in a device's settings, all absent while the inputs are in order. A new channel now takes the lowest
free input, not the one after the last, or a card would run out for good. A show that an earlier build stored has its inputs in order, as its boxes had after any restart.
A box with an empty disk and a file that was edited by hand knows only that file's order until a controller answers.

**Tests.** `CardInputs.*`, and `test_each_channel_keeps_its_card_input_through_an_apply_a_restart_and_the_loss_of_the_disk`.
