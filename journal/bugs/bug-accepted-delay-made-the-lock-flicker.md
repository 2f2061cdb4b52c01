# The lock flickered under an accepted delay

**Seen.** With 2 ms both ways accepted on every link of the towers, the far clocks' bounds hovered at 500 ns, against 250 without the delay.

**Found by.** A review of changed tests.

**Cause.** The two ends of a link share its shortest round trip, and the shorter memory wins. But each counts by the other's oscillator, and at 40 ppm a round trip of 4 ms differs by 160 ns. One end took that for a lasting delay, on every link.

**Fix.** The far end's memory is converted by the link's rate. Our first try had the sign wrong, and changed nothing. The far bounds are now about 270 ns.

**Cost.** None known.

**Test.** `Link.CountsTheFarEndsRoundTripByItsOwnMeasure`, and `test_and_keeps_that_lock`.
