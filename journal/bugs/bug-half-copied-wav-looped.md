# A WAV that was opened while it was being copied looped its first seconds

**Seen.** The alarm cleared, and the stream looped a few seconds until its device restarted. If the first look found over 10 s, it stayed silent.

**Found by.** An independent test that copied a file with `tar`.

**Cause.** libsndfile shortens a file's stated length to what is there, and we believed it.

**Fix.** `show::end_of_file` compares the header of a WAV, RF64, Wave64, AIFF, CAF, FLAC or Ogg with the file. A sender opens none that is short, and tries again each second. One that states no length, as from a pipe, must have been unchanged for 3 s. The alarm gives the latest reason, where it gave the first.

**Cost.** A WAV that has lost its end for good is refused, as an MP3 or a FLAC was. A copy that stalls for over 3 s still passes for whole if the file states no length, and so does one whose full size is set before its sound is written.

**Test.** `ACopy.IsOpenedWhenItIsWholeAndNotBefore` and `test_sound_files.py`.
