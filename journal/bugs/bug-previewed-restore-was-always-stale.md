# A previewed restore with scenes was always refused as stale

**Seen.** At a terminal, `restore` said that the plant had changed, though nothing had.

**Found by.** An independent test of the fixes to backups, one of which had made it.

**Cause.** The preview compared scenes, and the request did not, so their digests differed.

**Fix.** Both read the scenes.

**Cost.** A restore lists the scenes once more.

**Test.** `test_a_previewed_restore_with_scenes_goes_ahead_unless_a_scene_was_saved_since`.
