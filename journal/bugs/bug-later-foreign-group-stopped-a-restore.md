# A later foreign route stopped a restore

**Seen.** A guest's route had the group of a stream that the backup brings back, and the restore was refused.

**Found by.** An independent test.

**Cause.** The apply came first, and would have sent that stream into the route.

**Fix.** An early patch takes the route away. [The design](../restore-without-a-mute.md).

**Test.** `ARestore.IsNotStoppedByTheGroupOfALaterForeignRoute`.

**Cost.** An armed change with that foreign stream still stops the restore, before it changes anything.
