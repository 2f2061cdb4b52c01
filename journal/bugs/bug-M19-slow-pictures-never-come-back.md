# Slow pictures stayed dark after two times met

**Seen.** At one picture a second, a display never showed another.

**Cause.** A stamp was rounded up to a whole picture before it was tested for being too far ahead.

**Fix.** The rounding is taken off first.

**Test.** `Video.OnePictureASecondIsShownAgainAfterTwoTimesMeet`.

**Cost.** None.

**Checked.** An independent reader read the fix and ran its case again, with no new variation; it held.
