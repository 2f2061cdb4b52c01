# Somebody else's SDP on one of the show's groups played the show's stream

**Seen.** A guest's SDP, with another format and no source filter, was acknowledged, and the output played the talkback.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** An SDP was taken for the show's own by its group and port alone, unless both had a source.

**Fix.** It must have the stream's session id too, or else name its source and have its format. NMOS follows the same rule.

**Test.** `ForeignDescription.TellsOfOurStreamOnlyByItsSessionOrElseItsSourceAndFormat` and `test_somebody_elses_sdp_on_one_of_the_shows_groups_is_refused`.

**Cost.** An SDP of one of our streams that was written by hand without a source filter is refused. Route that by its name.
