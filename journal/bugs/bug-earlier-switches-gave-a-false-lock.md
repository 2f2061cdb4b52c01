# Switches of the earlier build gave a new device a false lock

**Seen.** Behind a grandmaster and three boundary clocks of `f7a7247f`, a new device stayed `locked`, 2.0 µs out, under [a turning delay that heat hides](bug-heat-hides-a-turning-delay.md) on the first trunk.

**Found by.** Reading. The two builds cannot share a rig, so it was shown by joining both builds' `timing` libraries with modelled cables: three seeds of three.

**Cause.** That build keeps a narrow bound under a delay both ways, and tells of the delay in a TLV that later builds skipped.

**Fix.** For 2 s after that TLV, the neighbour's whole path delay is doubted. In the same runs the device left the lock within 2.4 s of the delay, at most 18 ns out. Healthy chains of both builds lock, in either order.

**Cost.** Under such a delay, a new device over about 2 km from the leader says `unlocked`. Devices of the earlier build keep their false lock until they are upgraded.

**Test.** `AnEarlierBuild.GivesNoLockThroughALinkThatItSaysIsLengthened`.
