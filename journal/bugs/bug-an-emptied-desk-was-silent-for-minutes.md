# A desk with many scenes and an empty disk was silent for minutes

**Seen.** Its table needed 5 s on the wire, and took two minutes and a whole core.

**Found by.** An independent test.

**Cause.** The Grant was copied, encoded and digested again every 20 to 400 ms while its pieces were leaving, and was given up after 5 s.

**Fix.** Nothing is repeated until the last long message can have been taken in, and a Grant lasts longer for each byte. Armed changes are limited to 8 MiB, since a table of over 32 MiB could never arrive.

**Test.** `DesksWithManyScenes` in `deadlines_test.cpp`.

**Cost.** A long message that lost a piece on both networks is repeated a little later.
