# An MP3 within a WAV, or a cut FLAC, passed the plan and was silent

**Seen.** The stream was never sent, and only the sender's log said why.

**Found by.** An independent test of the clients and connectors.

**Cause.** Frames were counted only if the container was MPEG, and a FLAC's header was believed.

**Fix.** An MP3's frames are counted in any container. A plan refuses a FLAC whose last frame cannot be read. At first senders did too, which silenced a long file that had played what it had. Damage in the middle of a file is still found only by its sender.

**Cost.** One seek for each FLAC.

**Test.** `test_an_mp3_within_a_wav_can_be_read_to_its_end`, `test_a_compressed_file_that_is_shorter_than_it_says_is_refused`.
