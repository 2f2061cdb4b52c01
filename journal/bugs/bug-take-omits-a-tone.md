# A take had the route's sound where its output played a tone

**Seen.** A take that began during a line-check tone had no tone.

**Found by.** An independent test of takes and the library.

**Cause.** Tones had no time, so they were dropped whenever the reader had been away.

**Fix.** Each level and tone has its sample, and a reader takes them up where they are by then. See [files and programs](../files-and-programs.md).

**Cost.** About 15 kB for each output of a program or a recorder.

**Test.** `LateReader.HearsAToneThatBeganBeforeItDid`.
