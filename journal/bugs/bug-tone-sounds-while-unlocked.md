# A tone reached programs and takes while its device was muted for want of lock

**Seen.** A device with `mute_when_unlocked` silenced a tone on its card, but not in a program, a take or a `--listen` recording.

**Found by.** A reading of the outputs' code.

**Cause.** Those paths dropped the muted samples first, and added the tone afterwards.

**Fix.** They silence the muted span last, as the card does.

**Cost.** One comparison for each sample that a program takes. Not measured.

**Test.** `ProgramOutputs.GiveNoToneWhileTheirDeviceIsMutedForWantOfLock`, `SoundRecorderTest.HasNoToneWhereItsDeviceWasMutedForWantOfLock`.
