# Firefox refused the plant's certificate

**Seen.** With `authority.crt` installed, Firefox still showed a certificate error in place of the console.

**Found by** an independent test of the new TLS.

**Cause.** Certificates began in 1969, so that a rack with no date would take them. Firefox refuses any year before 1970.

**Fix.** They begin at the first second of 1970.

**Test.** `test_certificates_begin_no_earlier_than_firefox_allows`.
