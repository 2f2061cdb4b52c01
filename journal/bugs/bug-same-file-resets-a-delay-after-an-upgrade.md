# After an upgrade, the same file resets the crew's delay

**Seen.** Under 0.2.0 a route named its device's own delay, and the crew gave it 5 ms. After the upgrade the same file set it back, and listed that change.

**Found by.** An independent test.

**Cause.** 0.2.0 stored no mark for such a route, so the file seems to name the delay for the first time.

**Fix.** A show says whether its marks are known. If they are not, a route on which the file names the same delay gets a second kind of mark, which racks never see and which sets nothing. The first version's digest leaves the new field out, so a lost store is founded as before.

**Test.** `test_the_same_file_leaves_the_crews_delay_after_an_upgrade`.

**Cost.** Two fields in the show. If the first file after an upgrade really begins to name the device's own delay, that sets nothing, as in 0.2.0.
