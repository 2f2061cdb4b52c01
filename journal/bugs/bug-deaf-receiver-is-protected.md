# A receiver that could not hear the controller was protected while it was silent

**Seen.** Control traffic towards an amplifier was dropped from its boot. It could not be patched, and 10 s of gaps changed neither the verdict nor the alarms.

**Found by.** A tester of time and sound, on real processes.

**Cause.** Its bulletins came, so it counted as seen. Its counters come in a status, which is believed only after a handshake.

**Fix.** A receiver that sends bulletins, and has not answered for 3 s, counts as unseen, and the alarm "No reports" names it.

**Test.** `Alarms.AReceiverThatIsHeardButCannotHearTheControllerIsNotCalledProtected`.

**Cost.** None.
