# The signal that accepts a cable ended a program that hosts the library

**Seen.** `kill -USR1`, which the manual advises for a box with no controller, killed it.

**Found by.** A review.

**Cause.** Only `corvane` itself caught the signal.

**Fix.** While a device is open the library catches it, unless the program handles or ignores it. Every device of the process then accepts its cables.

**Cost.** The library is no longer without signals. A program with its own handler still needs a controller for `accept-cable`.

**Test.** `test_the_signal_that_accepts_cables_does_not_end_a_program_nor_replace_its_handler`.
