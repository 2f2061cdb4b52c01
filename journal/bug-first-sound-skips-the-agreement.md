# Outputs begin apart when a poor grandmaster is first reached (open)

**Found by.** The swarm (`--voters --sick-leaders --stock` 77400233), and a reviewer of the fixes to the clocks.

**Seen.** Amplifiers on sound links begin up to 470 µs apart, and echo for up to a second. All say that they are unlocked.

**Cause.** Neighbours agree on a first course only while their clocks are not set. With an error under about 360 µs the clock is set in the turn that brings the first time. Such a node begins at once, on its own estimate or on a proposal that the others then drop.

**Tried.** Going on with an agreement once it has begun does not mend it. Agreeing whether or not the clock is set does, but a device then has a clock and no sample clock for 125 ms, and 4 of 120 `--harsh` nights had a gap that was not reported. Setting the clock only after the agreement is still to be tried.

**Test.** The case `first-sound-skips-the-agreement`.
