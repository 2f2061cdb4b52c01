# After an upgrade, the same file resets the crew's delay

**Seen.** Under 0.2.0 a route named its device's own delay, and the crew gave it 5 ms. After the upgrade the same file set it back, and listed that change.

**Found by.** An independent test.

**Cause.** 0.2.0 stored no mark for such a route, so the file seems to name the delay for the first time.

**Fix.** None yet. The old show has the same bytes as a new one whose file named no delay, and there a delay that the file begins to name must be set. Setting it only for exports would break that rule. Marking the routes that name none would change every show's bytes. A version needs a new field which says that its marks are known.

**Test.** `test_the_same_file_leaves_the_crews_delay_after_an_upgrade`, which is expected to fail.

**Cost.** None.
