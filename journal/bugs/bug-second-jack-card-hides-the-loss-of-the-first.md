# A second JACK card hid the loss of the first

**Seen.** If an output was joined to the PA's card and to a headset, and the PA's card was unplugged, nothing said so.

**Found by.** Our list of known issues, where it had no test.

**Cause.** A port had lost its card only if it was joined to no other.

**Fix.** The device reports such outputs, and the controller raises the `output` warning. It is no gap: only the crew knows whether the second card was meant to replace the first.
The first test of this timed out, because it waited for a line that only `--verbose` logs.

**Cost.** The warning also stands after a card that was replaced, or a headset, is unplugged while still joined. It ends when that card returns, or the port is joined to a card anew. A controller of `f7a7247f` does not raise it.

**Test.** `test_a_second_card_on_an_output_does_not_hide_the_loss_of_the_first`.
