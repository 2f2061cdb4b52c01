# A whole AIFF that SoX had written to a pipe was refused as cut

**Seen.** With frames of over 8 bytes, such as 6 channels of 24 bits. The release played it.

**Found by.** An independent test of [the fix for half-copied files](bug-half-copied-wav-looped.md), which made it.

**Cause.** SoX states the whole frames that fit in 0x7f000000 bytes, and a count passed for a placeholder only from that number up.

**Fix.** A placeholder is any count within 32 MiB below 2 or 4 GiB, where it was 16.

**Cost.** A file that truly has such a size is judged as one that states none: by 3 s without a change.

**Test.** `test_an_aiff_that_sox_wrote_to_a_pipe_is_taken`.
