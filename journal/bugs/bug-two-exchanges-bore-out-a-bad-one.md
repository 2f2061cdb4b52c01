# Two exchanges that came together bore out a bad one

**Found by.** The swarm (`--voters --sick-leaders --stock` 77400157).

**Seen.** A grandmaster's stamps were out by up to 57 µs. Its course reached one network 16 µs and 15 ppm wrong, over a link that passed for accurate, and outputs fired 31 µs apart.

**Cause.** Three exchanges with one round trip count as good if their offsets lie on a line. If two of them are only milliseconds apart, every third one is on a line with them. A bad one then needs
only the right round trip, which about one in 200 had.

**Fix.** The middle exchange must be a sixteenth of the span from both ends. No error over about 5 µs can then pass alone.

**Test.** `AgreeingExchanges.TwoThatCameTogetherDoNotBearOutAThird` and `TheSwarmFound.ABadStampDoesNotAgreeWithTwoExchangesThatCameTogether`.

**Cost.** A new link with many bad stamps can take a pulse longer to carry a course.
