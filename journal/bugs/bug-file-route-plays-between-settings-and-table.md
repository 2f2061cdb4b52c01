# A file's route played the wrong stream between a controller's settings and its table

**Seen.** An amplifier had only a file in which a reused name meant the new stream, and was rightly silent. When a controller came back,
it played the old stream for 4 to 110 ms.

**Cause.** The settings come before the table. With them the receiver took the controller's meaning of the uid, while its routes were still the file's.

**Fix.** A stream that was joined for a file's route must have both meanings, until the outputs have left the file's routes.

**Test.** `ShowEdits.NorWhileAControllerThatIsBackHasSentTheSettingsButNotYetTheTable`.

**Cost.** If the controller's table routes a stream that the file refused, that route starts later, by up to about 0.1 s.
