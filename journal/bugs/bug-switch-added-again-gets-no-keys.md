# A switch that was removed and added again got no new keys

**Seen.** `swarm --edits --names --latency --keys --replay 77100040`: the switch lost show time for good at the next change of keys.

**Cause.** What is added again gets a new uid, but a switch is never told its uid and speaks under its first. That one is a removed
member's, which is sent no keys.

**Fix.** A removed switch whose name a switch of the present show has is served as that switch, with keys and settings.

**Test.** `ASwitch.ThatWasRemovedAndAddedAgainIsGivenNewKeys`.

**Cost.** None.
