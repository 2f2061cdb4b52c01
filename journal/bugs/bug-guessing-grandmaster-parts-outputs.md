# A grandmaster that led with a guess put outputs apart

**Seen.** In a stock election behind transparent switches, a device kept the plant in step while no grandmaster was on. One came back with 20 to 60 µs of jitter on its cables, or with bad stamps.
It took the lead a second later, and amplifiers on sound links fired up to 160 µs apart.

**Found by.** Two reviewers of the fix for [a slow stock election](bug-stock-election-is-slow.md).

**Cause.** That fix let a grandmaster succeed an acting leader with only a guess, if that was within 150 µs. It had no good rate yet, and the devices left a leader that they could measure well.

**Fix.** That rule is undone. The outputs matter more than the speed of an election, and a longer wait would only have put off the same handover.

**Cost.** The old bug is open again: such a grandmaster does not lead until its stamps improve. That breaks `election` in about 13 more of 1,600 nights with `--stock --voters --sick-leaders`.
The seeds 77400109 and 77400165 are back in `stock-election-is-slow`.

**Test.** `AStockElection.KeepsOutputsTogetherWhenAGrandmasterComesBackOnNoisyCables`.
