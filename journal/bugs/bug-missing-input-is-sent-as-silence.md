# An input that the card lacked was sent as silence

**Seen.** The backup source never played, and the status said PROTECTED.

**Found by.** An independent test of sound cards.

**Cause.** Such a port read zeros, which counted as delivered. So did a JACK port that waited for its peer after a restart.

**Fix.** The drivers mark those ports. Any raises the `input` alarm, and a stream with no other is not sent.

**Cost.** A stream that has some of its inputs is still sent, so its backup does not take over: to stop it would silence microphones that work. That was [mended later](bug-backup-ignores-a-missing-input.md).

**Test.** `ASoundCard.SendsTheInputsThatItHasAndNamesThoseThatItLacks` and `test_a_stream_whose_inputs_the_card_lacks_is_not_sent_and_its_sender_is_named`.
