# A good backup was refused, with advice to edit it

**Seen.** A restore failed on a blank plant after an apply had added a grandmaster. It failed on a live one after a stream with a chosen `group` had been removed,
after an older file had undone a rename, and after a removed node's box had become a spare.

**Found by.** An independent test of backups.

**Cause.** The saved show went through the checks of a hand-written file, with the votes, ids and groups of another time or plant.

**Fix.** A restore matches things itself: by uid, then by name, then by former name. Each takes its id, group and vote from the plant.
A stream that comes back under its written id has its chosen group again. A node whose box now fills another place comes back with no box, and the preview says so.

**Cost.** A chosen group can be used a second time, by the same stream under a new SSRC. A stream with no chosen group comes back in another.

**Test.** `ARestore.LeavesABlankPlantTheVotersThatItChose`, `ARestore.BringsBackANodeWhoseBoxHasBecomeASpare`, and `RoundTrip.BringsBackTheSavedStateHereAndOnABlankPlant`.
