# A route that was frozen before its first packet left the freeze unreported

**Seen.** `swarm --edits --stores --names --latency --keys --replay 51100149` broke `gaps`. An amplifier froze for 11 s, 190 ms after it first had show time, while its sender was cut off. It reported only the last 280 ms as a gap.

**Found by.** The swarm.

**Cause.** A route that gave up waiting for its stream was begun at most 280 ms in the past.

**Fix.** It is begun where it was first owed. The checker had judged those stamps before the thaw, so it now keeps the last 200 ms before a freeze open until the end of that life. The old code still breaks `gaps` by it.

**Test.** `Patch.ARouteThatIsFrozenWhileItWaitsReportsAllOfItsSilence`, and the seed in `TheSwarmFound`.

**Cost.** None.

## So it did if a packet came first at the thaw

**Seen.** `swarm --stock --voters --sick-leaders --replay 99210107` broke `gaps`: 1.6 s of silence went unreported. **Found by.** The swarm.

**Cause.** Packets that had queued during the freeze were taken before the sweep that ends a route's patience. The route began with the first of them.

**Fix.** A first packet that is later than the route's patience begins it where it was first owed, as that sweep would have.

**Test.** `Patch.ARouteThatIsFrozenWhileItWaitsReportsItsSilenceThoughAPacketComesFirstAtTheThaw`, and the seed in `TheSwarmFound`.

**Cost.** None.
