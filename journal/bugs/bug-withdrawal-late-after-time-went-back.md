# A withdrawal did not name a receiver that had switched

**Seen.** A receiver beyond a split fired an armed patch. The plant restarted an hour earlier and withdrew it. The receiver switched back, and was not named as late.

**Cause.** Lateness was judged by the time of the switch back, which by the new show time was before the cue.

**Fix.** A status lists the last cues that switched before show time went back, and a withdrawal of one of those is late.

**Test.** `Words.AWithdrawalNamesTheRackThatSwitchedBeforeShowTimeWentBack`.

**Cost.** Up to 130 bytes in each status of such a device. The list is in memory, so a receiver that also restarts is not named.
