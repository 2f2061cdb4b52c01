# A token could be guessed without limit, and revoked only by a restart

**Seen.** Every wrong token was answered at once. One that was deleted from the file went on working.

**Found by.** A review of the defaults.

**Cause.** Nothing counted wrong tokens, and the file was read once.

**Fix.** Each address, or each user on loopback, has ten different wrong tokens a minute. Past that a right guess gets 429 too, or the limit would hide nothing.
Delaying the answers would not do, since a guesser need not wait for them. So that a guesser cannot stop the crew's mute, a right token always passes if it has 32 characters,
or has been used from there before, or comes from the controller's owner.

The file is read four times a second, and an event stream ends with its token. A file with a mistake still revokes, and an empty one lets nobody in.
A service cannot read `/etc/corvane/tokens`, so `systemctl reload` copies it.

**Cost.** A token of under 32 characters cannot be used for the first time from an address that is guessing. Someone with over 4,096 addresses is not limited.

**Test.** `tests/api/access_test.cpp`, and `test_a_token_is_revoked_and_another_given_without_a_restart`. That runs the unit's reload command, but not under systemd.
