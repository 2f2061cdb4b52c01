# MP3s stuttered, ended early, or were refused

**Seen.** A variable-rate mono MP3 played with dropouts under PROTECTED. Of two that were joined, only the first played. A constant-rate one with no Xing frame was refused, by an earlier fix.

**Found by** independent tests of sound files.

**Cause.** The reader sought before every block, and a seek loses the bits that a frame borrows from those before it. The check of length looked only for the word "Xing".

**Fix.** The reader seeks only when it is out of place, and then decodes a third of a second first. libmpg123, which libsndfile uses already, counts the frames. A file is refused only if libsndfile would stop short of them.

That let through an MP3 which begins within a frame, as an independent test of the fix found: `plan` opened it by name, and its sender by descriptor. Both now use a descriptor. One that is shorter than it says lost its last block, and is refused.

**Cost.** An MP3 is scanned whole as it is opened.

**Test.** `ThatIsAnMp3SoundsTheSameInWhateverOrderItsBlocksAreLoaded`, and `test_sound_files.py`.
