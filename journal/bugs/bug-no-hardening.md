# The program was built with no protection against overflows

**Seen.** `readelf` showed no stack protector, no fortified calls and lazy binding.

**Fix.** All three are on, with full RELRO. The unit tests' own files have the library's assertions, and `make sanitize` has them everywhere.

**Test.** `test_install.py::test_the_program_is_hardened`.

**Cost.** Part of [the slowing that was measured](../costs.md). The tests that count a turn's work still pass.
