# Under AES67, two grandmasters that start late found late (open)

**Seen.** The main grandmaster came on 4 s late, and the backup restarted at 7.4 s. One was always in reach, but no device played until 13 s.

**Found by.** A reviewer of [the fix for a late grandmaster](bug-aes67-late-grandmaster-held-up-founding.md).

**Cause.** Each grandmaster counts its 8.6 s of listening from its own start, and only a grandmaster may say in a ballot that it has listened.

**Open.** The case `aes67-two-late-grandmasters-found-late`. The devices had listened throughout, and could say so too.
