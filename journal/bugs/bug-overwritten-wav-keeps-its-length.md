# A long WAV that was written over kept its old length

**Seen.** A longer file looped early.

**Found by.** Our own manual, which warned of it.

**Cause.** The header was read again, and only its channels were compared.

**Fix.** A file of another length is not sent, and the `input` alarm says why. One of the same length still plays on from the same place, since the old sound is gone.

**Cost.** Silence until the file is applied under a new name.

**Test.** `ASoundFile.ThatIsWrittenOverIsNotPlayedAtItsOldLength`.
