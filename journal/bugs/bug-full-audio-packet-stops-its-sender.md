# A sender of full audio packets stopped when the latency changed

**Seen.** With `channels = 10` and `packet_samples = 48`, an apply that changed the latency ended the sender on a broken
invariant.

**Cause.** 1,440 bytes of audio leave 20 for a header extension, and the latency needs 24.

**Fix.** Such a sender leaves out the latency and its filter of names, and its sequence numbers then tell no latency.
If it has been both renamed and renumbered, it leaves out the renumbering's age.

**Test.** `WhatASenderSays.FitsBesideTheLargestPayloadAndItsTags`.

**Cost.** A receiver that missed an apply learns no latency from such a stream, and cannot tell that its sender has only
a file. The sequence numbers jump once.
