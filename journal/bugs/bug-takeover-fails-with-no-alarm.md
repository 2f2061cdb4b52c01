# A takeover was `failing` for 5 s, with no reason given

**Seen.** Where clocks cannot lock, the leading grandmaster was cut off, and its backup took over with no gap. The verdict was `failing` with no failing route and no alarm.

**Found by.** The check of the promises.

**Cause.** The clocks' trouble ended before its alarm was raised. The alarm that explains such a verdict was made only from routes with symptoms.

**Fix.** It is now also made from the finding that failed the show.

**Cost.** None.

**Test.** `Alarms.NorIsATakeoverBehindSwitchesWithoutPtpAFailureWithNoReason`.
