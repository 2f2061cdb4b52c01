# A recording over 4 GiB had a wrong length

**Seen.** `--listen` wrote 31 s of 1,024 outputs, and the header said 2.2 s. A node that was killed left a length of 0.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** A WAV header counts 32 bits, and was written only at the end.

**Fix.** After 4 GB the sound goes on in `NAME.2.wav`, and the header is written each second. RF64 was not chosen, since plain readers refuse it.

**Test.** `SoundRecorderTest.*`.

**Cost.** A long recording is several files. The CSV counts samples across them.
