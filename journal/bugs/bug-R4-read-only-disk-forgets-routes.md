# A read-only disk was ignored, and never opened again

**Seen.** An amplifier with a read-only card played its file's route and not its acknowledged one. Edits stayed
`pending` after the card was writable again.

**Cause.** The file was opened once, and only for writing.

**Fix.** It is opened for reading if need be, and for writing at each later commit. A file that cannot be opened at all
is tried again each second, on the disk's thread. Also, compaction now follows a symbolic link, and removes its draft if
it runs out of room.

**Test.** `worlds.RealDisk.IsReadWhileItIsReadOnlyAndWrittenOnceItIsNot`, and `OpensByItselfOnceItCan`.

**Cost.** None.

**Checked.** An independent reader read the change and ran the case again, but did not vary it; it held.
