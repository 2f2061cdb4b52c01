# `status` said that a stream was not being sent when its card was only late

**Seen.** A few late packets raised "cannot be read", and held up an apply.

**Found by.** A review.

**Cause.** Any lost packet in a second meant that the server had stalled or gone.

**Fix.** That is said only of a card that is 250 ms overdue, or lacks a port. Lateness raises the lesser `card` alarm.

**Test.** `ASoundCard.ThatIsOnlyLateIsNotSaidToHaveGone`.
