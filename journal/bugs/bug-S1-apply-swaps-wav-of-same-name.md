# Applying an unchanged file gave a stream another stream's WAV

**Seen.** With `click/song-1.wav` and `band/song-1.wav`, the band became the click track.

**Cause.** The controller knew a sent `wav` only by the last part of its path.

**Fix.** A stream keeps its file's path as the show file writes it, the command sends that, and the controller compares all of it.

**Test.** `ASentShow.KeepsTwoFilesOfOneNameApart` and `ASentShow.TakesAFileOfTheSameNameFromAnotherFolderForAChange`.

**Cost.** A new field in the stored show, and `folder` in the API's apply and diff.

**Checked.** An independent reader applied a file of the same name in a subfolder, on native nodes, and heard the new one; it held.
