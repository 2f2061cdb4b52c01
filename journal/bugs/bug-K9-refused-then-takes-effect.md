# A refused request took effect later

**Seen.** A swap was refused. After the store was lost, a late copy was judged afresh, and replaced an acknowledged route.

**Cause.** Refusals were kept in the store alone. Those for an unknown name were not kept at all, though an apply can create the
name.

**Fix.** Every refusal that any later moment could grant gets a receipt in its receivers' tables, or in those of two other
devices. It is said once their disks have that, or after 1 s.
A late copy of a `superseded` request could run in the same way, so that word now waits for the receiver's disk too.

**Test.** `Words.ARefusalOutlivesTheStoreHoweverSoonItsCopyComes`, and the two after it.
`Words.APatchIsNotCalledSupersededBeforeItsRackCouldStopALateCopy`.

**Cost.** A refusal takes about as long as an acknowledgement, and is `pending` meanwhile. It gives its receivers a new version of
the same routes. A request that was refused for a name needs a new id once the name exists.
An overwritten request stays `pending` for as long as its receiver is away.

**Checked.** An independent reader found [three gaps](bug-refusals-that-were-lost-slow-or-false.md), now mended. On a healthy
plant a mistyped request gets its 404 or 422, and exit code 2.

## A refused apply

**Seen.** An apply names no receiver, so two devices kept its refusal. With the store lost and those two away, a late copy was judged afresh.

**Fix.** Every device keeps it. Until most nodes are heard, receivers that still have the file's table are left out, since they must go on following the show.

**Test.** `Words.ARefusedApplyStaysRefusedWhicheverDeviceANewStoreHears`.

**Cost.** A refused apply gives every device a new version of the same routes, and takes one place in its archive. It waits up to 1 s for one that has just gone.

**Open.** A leader that hears only devices which were away for the refusal cannot tell the copy from a new apply.
