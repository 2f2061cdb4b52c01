# A backup forgot that a label was the crew's

**Seen.** The crew labelled a channel, and a later file had the same text. After a restore on blank boxes, a file without that label removed it.

**Found by.** A review of backups.

**Cause.** The show lists such labels, since their text does not tell whose they are. The backup left that list out.

**Fix.** `as_written` holds it, and a restore brings it back. Earlier builds pass over the new keys.

**Cost.** None.

**Test.** `ARestore.OnBlankBoxesKnowsThatALabelIsTheCrewsThoughTheFileHasItToo`.
