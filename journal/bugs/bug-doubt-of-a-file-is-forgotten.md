# A receiver forgot that its file's stream was another, and played it

**Seen.** `swarm --edits --stores --names --copies --replay 310000132` broke `play`. A box with only a file that had lost a `was` had rightly refused a stream for 4 s. It played it when a controller first answered, until its table came.

**Found by.** The swarm.

**Cause.** The sender's fingerprints had disagreed with the file, and it had since stopped saying them. The box was then configured again from the same file, which reset what it had learnt.

**Fix.** `Receiver::name` leaves that alone while the file's word for the stream is the same.

**Test.** `WhatASenderSays.AgainstAFilesWordStandsWhenTheReceiverIsGivenThatFileAgain`. The seed has since taken another course, so the fix was also tried on the commit that showed it.

**Cost.** None.
