# An overdue scene split when the only controller restarted

**Seen.** The controller lost power before a scene was armed. The scene then switched on two or three samples, up to 380 ms apart.

**Found by.** A reviewer of the fix for [the second scene](bug-second-scene-splits.md).

**Cause.** The roll call lasts 150 ms from the first report. The controller's first directives went unanswered as it came up, so it was repeating them only every 320 or 400 ms,
and some receivers were not asked in time. A controller that learns addresses from reports could not ask them either.

**Fix.** The call begins by asking all its receivers again. Where addresses are learned, it lasts until the controller has been hearing nodes for 1.15 s, or all have answered.

**Test.** `InheritedScenes.TheyMoveAsAWholeThough*`.

**Cost.** On real interfaces, if a controller restarts with an overdue scene and one of its receivers is away, that scene and any new one wait up to 1 s longer. A standby that has been up does not.
