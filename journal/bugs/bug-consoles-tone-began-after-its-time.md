# The console's tone began after its time

**Seen.** A tone whose first try was lost sounded in full when a retry got through, however much later.

**Found by.** An independent test.

**Cause.** [The command line](bug-tone-began-after-its-time.md) had been made to state a tone's age, but the console stated only that of mutes.

**Fix.** It states a tone's too.

**Test.** `test_a_tone_that_is_sent_again_states_its_age`.

**Cost.** None.
