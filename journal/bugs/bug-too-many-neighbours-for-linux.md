# A big plant has more neighbours than Linux keeps

**Seen.** It was not seen. A native controller of 600 devices needs 1,200 entries in the kernel's table of neighbours, which by default holds 1,024. Datagrams to the rest would be refused.

**Found by.** A reader of the code.

**Cause.** Nothing raised `gc_thresh3`, or said that it must be raised.

**Fix.** The package has a file for `sysctl.d` that raises it to 32,768.

**Cost.** The setting is the whole machine's. It was not tried, since no namespace has a table of its own.

**Test.** `test_install.py` checks only that the file is installed.
