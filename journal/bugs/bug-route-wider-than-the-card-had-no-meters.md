# A route that was wider than the sound card had no meters

**Seen.** Four channels went to a card with two outputs. Those two sounded, and the device had no readings.

**Found by.** A reviewer of the fix for [an output that the card lacked](bug-output-that-the-card-lacks-was-protected.md), which made this bug.

**Cause.** Such a packet counts as not played, so that the route has gaps. Only played packets were metered.

**Fix.** Every packet that is offered to the outputs is metered. A muted device offers none.

**Cost.** A route whose packets all come too late for the card shows levels too, as one on a stalled card always has. It has `overrun` gaps, and is `Failing`.

**Test.** `test_a_route_that_is_wider_than_the_card_has_meters`.
