# A leg that heard no grandmaster raised no alarm

**Seen.** One network's clock led by default, with no grandmaster behind it. The plant looked protected, with time on one network.

**Found by.** A review of card stamps.

**Cause.** Any answer on a port counted as time.

**Fix.** A port that hears only a clock which leads by default, while its node has a grandmaster, raises `no-time` after 4 s.

**Test.** `APortThatGivesNoTime.NamesAClockWithNoGrandmasterWhileTheOtherPortHasOne`.

**Cost.** A switch that takes over 4 s to follow a grandmaster raises the alarm until it does.
