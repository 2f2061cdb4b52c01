# One missing WAV file moved its neighbours to a laptop

**Seen.** A sender with no show file had lost one WAV file. An apply of the same show from a second laptop gave all the files of that folder the laptop's paths, which the sender need not be able to read.

**Found by.** A review, and then a test.

**Cause.** The `input` alarm names only one file, so the command took it for the whole folder, in case that had been renamed.

**Fix.** The sender says when the folder itself is missing. Otherwise only the file that it names is moved.

**Test.** `test_a_second_laptop_moves_only_the_wavs_that_their_sender_has_lost`.

**Cost.** If several files have left a folder that still exists, each takes one apply.
