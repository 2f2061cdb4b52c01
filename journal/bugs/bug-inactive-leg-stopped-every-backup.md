# A foreign route with an inactive leg stopped every backup

**Seen.** `backup` said that it would not bring that route back as it is.

**Found by.** An independent test of backups. The fix for inactive legs had made it.

**Cause.** The stream kept both legs' payload types, and its SDP in the backup had one leg.

**Fix.** It keeps only the payload type of the leg that is sent.

**Cost.** None.

**Test.** `ForeignDescription.ALegThatTheSenderHasTurnedOffIsNotListenedTo`.
