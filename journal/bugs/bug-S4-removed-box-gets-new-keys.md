# A stolen box that was taken out of the show was sent the new keys (S4, R3)

**Seen.** After the documented steps the box returned, was sent the new generation, and could go on signing PTP. While
it was away, the old generation was never retired.

**Cause.** The key server kept removed members as ordinary peers. Besides, a standby served keys by its file's show, and
a leader by a store that might be old: both may still list the box.

**Fix.** A removed member is sent no key and is not waited for. Only the leader hands out keys, and not while it may
have an old show. That wait ends after 10 s, so that a false claim cannot prevent a change of keys. On real interfaces,
switches are not waited for, since they have no keys.

**Test.** `OldKeys.ARemovedBoxIsNeitherSentNewKeysNorWaitedFor`, `OldKeys.AStandbyHandsOutNoKeySinceItsShowMayBeOld` and
`OldKeys.AClaimToALaterShowDelaysNewKeysButDoesNotPreventThem`.

**Cost.** A removed device loses show time at the next change of keys. A node that has only a retired key has no time
until a controller leads: a standby no longer helps it.

**Checked.** An independent reader read the change and reran the case, and tried no new attack.
