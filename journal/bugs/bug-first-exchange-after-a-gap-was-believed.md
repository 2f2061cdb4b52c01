# The first exchange after a gap was believed

**Seen.** An amplifier said `holdover` with a bound of 603 ns, 1,528 ns from its leader. A little less would have been a false lock.

**Found by.** The swarm: `--mixed --replay 560002238`.

**Cause.** The leader's stamps went bad while a link was cut for 5 s. In the first exchange afterwards, two errors cancelled in the round trip and added in the offset. A jump stays in the bound until three exchanges confirm it, but not where the model had coasted for so long that heat could explain it.

**Fix.** It stays in the bound there too, if the model knew the rate and the jump is under a sample. Bad stamps that are larger almost never cancel. Without the condition on the rate, young links doubted their own second exchange.

**Cost.** A clock that has drifted by over about 300 ns during a cut locks up to three pulses later.

**Test.** `Link.DoubtsTheFirstExchangeAfterAGapWhoseBadStampsCancelInTheRoundTrip`.
