# A long WAV that was written over kept its old length

**Seen.** A longer file looped early.

**Found by.** Our own manual, which warned of it.

**Cause.** The header was read again, and only its channels were compared.

**Fix.** A file of another length is not sent, and the `input` alarm says why. So is one of the same length whose sound differs: each block keeps a digest, and up to 16 of those that have been read are read again. Every other is compared as it is next loaded.
To stop at any change of the file would have silenced a show whose folder was only copied again.

**Cost.** Silence until the file is applied under a new name. An edit only of blocks that have never been read plays. To find it would mean reading every long file whole, at each start.

**Test.** `ASoundFile.ThatIsWrittenOverIsNotPlayedAtItsOldLength` and `ThatIsWrittenOverAtTheSameLength*`; `AnEditedSoundFile.*`.
