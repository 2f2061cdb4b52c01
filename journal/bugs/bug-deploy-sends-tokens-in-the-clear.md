# Tokens crossed the network in the clear

**Seen.** `deploy` and the manual's examples served the API on every address in plain HTTP. The command line sent its token to any `HOST:PORT` likewise.

**Found by.** A review of the defaults.

**Cause.** Only tokens were required beyond loopback, and nothing made a certificate.

**Fix.** `deploy` and `corvane key tls` make one. Without `--insecure`, neither a controller nor a command uses a token beyond loopback without TLS.
A controller with TLS still serves plain HTTP from loopback, so commands on its machine need no new options. From elsewhere it redirects only `/`:
a script that followed a redirection would go on showing its token.

**Cost.** Browsers and scripts must trust `authority.crt`. The certificates never expire, since a rack may start with any date, so a lost key needs a new authority.

**Test.** `test_strangers.py`, and `test_tokens_are_not_taken_in_the_clear_beyond_loopback`. By hand, Chromium trusted the authority and followed a change of leader. No Apple or Android device was tried.
