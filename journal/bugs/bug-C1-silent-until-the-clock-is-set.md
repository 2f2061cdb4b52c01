# A device was silent until its clock was set

**Seen.** Devices that got their power back behind a timing delay of 10 ms played nothing for as long as the delay lasted, though every
packet reached them.

**Cause.** The clock is set only once, so it waits 2 s for each millisecond of its error bound. The sample clock waited with it.

**Fix.** After 0.75 s under one leader, a device plays by its best estimate, marked unlocked. Only the clock still waits. Neighbours then
all start in the same pulse, which needed [the second fix of C6](bug-C6-neighbours-echo-behind-a-noisy-path.md).

**Test.** `ADeviceThatBootsBehindASlowPath.PlaysWithoutWaitingForItsClockToBeSet`. `AClockIsNotSetOverAPathThatWouldTakeMinutesToSlewAway`
expected the reason `no-show-time`, and now asks whether the clock was set.

**Cost.** Such a device may play out of place by as much as its estimate is wrong, marked, where it used to be silent. `mute_when_unlocked`
keeps it silent.

**Checked.** An independent reader tried 60 nights of delays and jitter up to 50 ms around power cuts; the restarted amplifier always played within 4 s.
