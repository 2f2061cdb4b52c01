# A delayed unmute lifted a later mute that the rack had no date for

**Seen.** An unmute from a laptop that was off the network was acknowledged over a later mute, if the rack had restarted in between, if a new leader had delivered the mute, or if the mute had come with another setting.

**Found by.** An independent test.

**Cause.** Only the rack compared dates. It has them in memory, and only for requests that do nothing but mute.

**Fix.** The leader compares them too, as it queues an unmute. It knows when its own mutes were given. For an earlier leader's it goes by the receipt's version, which follows show time. [The options](../dated-mutes.md#the-leader-compares-too).

**Test.** `ADelayedUnmute.*`, for both kinds of each request, and four faults in between.

**Cost.** After a change of leader, a mute that was itself delayed counts from when it ran. An unmute that was given in between, and is later still, ends `superseded`.
