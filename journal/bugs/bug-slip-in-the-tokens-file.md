# A slip in the tokens file revoked a token for good, and the last token could come back

**Seen.** A missed space in the only operator's line, for half a second, shut that operator out for ever. And the only token of a file worked again, after it had been deleted and an older file was copied in.

**Found by.** An independent test of [the ledger](bug-revoked-token-came-back.md).

**Cause.** A file counted as meant if any line let somebody in.

**Fix.** A file counts as meant unless it is blank, has a mistake, or has a revoked token and is therefore old. It revokes only the tokens that it gave, so another file on the same store revokes none.

**Test.** `Ledger`.

**Cost.** An older file that shows none of those signs looks just like an edit, and revokes the tokens that it lacks. A delay before a revocation is final would help there, but lets a leaked token back within that delay. A token that is deleted beside a mistake is shut out at once, and for good only when that is mended.
