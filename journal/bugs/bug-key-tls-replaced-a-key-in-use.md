# `key tls` for a second controller replaced the first one's key

**Seen.** At its next restart, the first controller served the second's certificate, and no client trusted it.

**Found by** an independent test of the safer defaults.

**Cause.** The command always wrote `machine.key` and `machine.crt`.

**Fix.** It keeps a pair that serves the names given, and refuses to replace any other.

**Cost.** To add a name, delete `machine.key` first.

**Test.** `test_a_second_controllers_certificate_does_not_replace_the_firsts`.
