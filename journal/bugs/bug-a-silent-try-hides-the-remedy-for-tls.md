# A try that got no answer hid the remedy for a failure of TLS

**Seen.** A command met a certificate that it did not trust, and asked "is the show up?" in place of naming `--ca`.

**Found by** CI on a loaded machine, where the last try ran out of time.

**Cause.** The command reported its last failure. So a later silence, or a second controller that was off, replaced a failure that had a remedy of its own.

**Fix.** Such a failure gives way only to another of its kind, or to an answer.

**Test.** `test_a_failure_of_tls_is_given_its_own_remedy`, with a server that answers once and is then silent.

**Cost.** None.
