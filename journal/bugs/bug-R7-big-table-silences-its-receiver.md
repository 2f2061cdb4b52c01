# A large table cut its receiver's sound, and never arrived

**Seen.** Saving scenes on a console with 448 routes lost 57,000 packets, and left 34 requests pending.

**Cause.** All of a message's pieces went at once, in the class above audio.

**Fix.** The controller's and the devices' `Courier` queue a message of over eight pieces, and pace it. Repeats are
dropped while it is queued, and a later message of its kind replaces one that has not begun.

**Test.** `LargeTable.GoesToItsReceiverAndBackAndCostsNoSample`, on links of 1G and 100M.

**Cost.** A table of 1 MB takes about 0.1 s to a device on 1G, 0.7 s on 100M, and 0.35 s back. A scene's lead grows by
twice that time, less 50 ms.

**Checked.** An independent reader recalled a scene on a console with 448 routes and 80 scenes, on 100M. It switched 172 ms
after the amplifier, because the lead did not allow for pacing. The lead of a scene, and of a withdrawal, now does:
`AScene.WaitsForTheLargestTableToCrossItsLink`. A scene that is moved after a slow commit or a failover still has only the
usual lead.
