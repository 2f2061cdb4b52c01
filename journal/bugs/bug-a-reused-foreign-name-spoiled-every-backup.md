# A foreign stream's name, given to one of ours, spoiled every backup

**Seen.** A file dropped its foreign route `dj`, and added a stream of that name. A scene still had the foreign one, so no later backup could be restored. Also, a restore was refused if a later foreign route had the name of one of the backup's streams.

**Found by.** An independent test of backups.

**Cause.** `check_foreign_streams()` passed over any stream that the last file had at that receiver, though scenes and the crew's routes outlast the file. And it counted routes that a restore was about to remove.

**Fix.** It passes over the stream only if nothing but the file's routes has it. A name stops neither half of a restore, so the backups that were spoiled can be restored too.

**Cost.** Such an apply is refused until the crew has removed those routes. A restore is still refused if a later foreign route has the *group* of one of its streams. A plant that already has a live route of both kinds under one name gives an export that does not load, until the foreign one is removed.

**Test.** `AForeignName.*`. `later-foreign-group-stops-a-restore` is expected to fail.
