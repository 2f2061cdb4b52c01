# Some sound files played as noise, or ended early

**Seen.** A quiet floating-point Wave64 played as a square wave at -5 dB. A WAV of 5 GiB fell silent after 268 s. An MP3 with no length looped early. None raised an alarm.

**Found by.** An independent test with files that other programs wrote.

**Cause.** We believed whatever libsndfile opened. It reads an extensible Wave64 as integers, trusts a count of bytes that has wrapped, and guesses the length of an MP3 from its first frame.

**Fix.** `show::check_sound` refuses each with the cause, in the show's reader and in the sender. It also refuses a WAV or AIFF with over two seconds beyond what its header counts, as a recorder that was cut off leaves it.

**Cost.** Such files must be exported again. So must an MP3 of constant bit rate with no Xing header, whose guessed length was nearly right.

**Test.** `test_sound_files.py` and `ASoundFile.WhoseHeaderCountsOnlyAPartOfItIsRefusedByItsSenderToo`.
