# An NMOS receiver that was enabled after an apply played the wrong channel, over its neighbours

**Seen.** An output had channel 3 of a stream. It was disabled, an apply gave the stream a ninth channel, and it was enabled: channels 1 to 8 went on outputs 1 to 8. If the apply took outputs away, enabling was refused each time.

**Found by.** A tester of the clients, on real processes.

**Cause.** The disabled route's stream was known by its format and addresses, which an apply changes.

**Fix.** One of the show's streams is known by its uid. The remembered channels are cut to those, and to the outputs, that are left. If the stream has moved, the staged addresses follow it.

**Test.** `test_a_receiver_that_is_enabled_after_an_apply_has_the_channels_that_it_had`.

**Cost.** If the stream has lost the remembered first channel, that stream is refused there until the output has been patched afresh.
