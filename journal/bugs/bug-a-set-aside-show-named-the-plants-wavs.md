# A set-aside show named WAV files that only the plant had

**Seen.** On a deployed plant, the laptop that ran `show reset` could not apply the file that it had set aside.

**Found by.** An independent test of the manual.

**Cause.** The file named the copies under `/etc/corvane`. A first fix only took that folder off, which missed a WAV from outside the show's folder, whose copy is under `wavs/`.

**Fix.** The command writes the name that the show gave, if the laptop has that file.

**Cost.** None.

**Test.** `DeployedWav.*`, for the names. The reset and the apply were run by hand.
