# One box's status wrapped the epoch, and stopped all patching

**Seen.** A box claimed epoch 2^64-2. The controller saved 2^64-1 and wrapped to 0 at its restart, and no other device
obeyed it again.

**Cause.** The controller took any epoch that a device named, plus one.

**Fix.** Beyond 2^62, one status raises the epoch by 2^20 at most. To ignore such a claim would be worse: a box could
claim just below the limit, and a controller with an empty store would then ignore the honest devices that had followed.

**Test.** `Keys.OneDevicesEpochCannotMakeTheControllersWrap`.

**Cost.** None.

**Checked.** An independent reader read the change and reran the case, and tried no new attack.
