# A whole FLAC with a cover picture was refused as cut

**Seen.** `plan` and the controller refused it, though `f7a7247f` plays it.

**Found by.** An independent test of the fix that refuses a cut FLAC, which made it.

**Cause.** A failed seek to the last frame was taken for a cut, and a seek can fail behind an ID3v2 tag.

**Fix.** After a failed seek the file is read through, and refused only if frames are missing.

**Cost.** Such a file is decoded once whenever the show is read.

**Test.** `test_a_whole_flac_with_a_long_tag_is_taken`.
