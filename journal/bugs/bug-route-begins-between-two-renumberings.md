# A route that began between its two ends' renumberings lost its first packets

**Seen.** `--meet blackout` 774000181, with the crew's edits 1 to 5.5 ms later, lost one or two packets.

**Found by.** The swarm.

**Cause.** The receiver was renumbered a millisecond before its sender. A silent output does not begin while only one end has been, since it might echo those that sound.

**Fix.** For 20 ms after one end's renumbering, a silent output may begin in the old place, marked, where the others are. It then does what a route from just before does: if the other
end has not followed in 400 ms it leaves, which is still before any output begins in the new place.

**Test.** `TwoTimes.ARouteThatBeginsBetweenTheRenumberingsOfItsTwoEndsLosesNothing`, and the one after it.

**Cost.** One more branch for each packet and route.
