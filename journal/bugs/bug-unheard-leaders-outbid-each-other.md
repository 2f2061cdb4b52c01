# Two leaders that shared no network outbid each other 110 times a second, with no alarm

**Seen.** One controller had only red and the other only blue, each with its own store. Every round was a write at each keeper and in both stores. Neither said why its requests waited.

**Found by.** A review of the documented limits.

**Cause.** Controllers find each other by their beacons. A leader that was outbid began its next round at once.

**Fix.** After 16 rounds in a row, a leader knows that it has a rival. It raises the `store` alarm, tells waiting requests to stop one of the two, confirms no export or backup, and leaves the other a second between rounds.

**Cost.** None with one leader.

**Test.** `ALeaderWithARival.ThatSharesNoNetwork…`. We did not pass claims through the boxes to make one stand by: a crew that can reach only that one could then not even mute. Watching for receivers that change session saw nothing, since a status can miss a short session.
