# Any user of the controller's machine could unmute by OSC

**Seen.** A user whom the API refused sent `/corvane/unmute` from loopback, and was logged as the lighting desk.

**Found by** an independent test of the safer defaults.

**Cause.** Senders on loopback needed no passcode, as if a machine had one user.

**Fix.** Every sender needs the passcode, unless the controller has `--insecure`.

**Cost.** The cues of a desk on the same machine must be edited once.

**Test.** `test_every_desk_needs_a_passcode_that_cannot_be_guessed`.
