# A calibration for a cable that was not there gave a false lock

**Seen.** A show calibrated 6 µs on an amplifier's 2 km of fibre. Deployed on servers, the amplifier said locked, 3 µs out.

**Found by.** An independent test.

**Cause.** Its link was a memory port, and it still corrected for the show's cable.

**Fix.** No asymmetry can exceed its round trip. A link that is shorter than its calibration uses none, and has no declared length either, so half of its round trip enters the bound. Asking whether the neighbour is a machine's switch would have missed the show's own switches on memory ports.

**Test.** `Link.TakesNoCalibrationThatItsRoundTripIsTooShortFor`.

**Cost.** None on the show's cables. Another cable that is long enough to hold the calibration is still believed.
