# An old processor got "Illegal instruction"

**Seen.** On QEMU's default processor the program died with no word.

**Found by.** An independent test.

**Cause.** It is built for x86-64-v2, and nothing checked.

**Fix.** The program's first constructor checks, and exits 2 with the remedy.

**Test.** `test_a_processor_without_x86_64_v2_is_told_so`.

**Cost.** None. The library makes no such check.
