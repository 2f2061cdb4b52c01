# A standby kept the show on a retired key

**Seen.** The versions that had changed the keys were lost with the stores, but some boxes remembered the retirement. Racks with empty disks were then never given a key or a table, and stayed silent.

**Found by.** The swarm (580002148).

**Cause.** Both controllers signed with their version's generation, which each knew to be retired, so neither believed the other's reports. A leader moves only to a generation that every controller it hears has reported, and so it never moved.

**Fix.** The leader goes at least to the oldest generation that is still accepted. That is committed with the keepers, as any change of keys is.

**Cost.** None. A standby that lacks that generation could not have led anyway.

**Test.** `OldKeys.AStandbyThatIsNotBelievedDoesNotKeepAnOldStoreOnARetiredKey`.
