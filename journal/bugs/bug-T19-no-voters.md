# A show with no voters locked on both sides of a split

**Seen** `plan` accepted it ("needs 1 of 0 voters"), and both halves said locked 48 µs apart.

**Cause** With no voters, every leader counted as confirmed.

**Fix** A file with a grandmaster, a device and no voter is refused. Such a show that is already stored gives no lock.

**Test** `Voters.CannotAllBeRuledOutByTheFile`.

**Cost** Such files must be edited.

**Checked.** An independent reader gave the test's file to the old code, which accepts it, and to the new; it held.
