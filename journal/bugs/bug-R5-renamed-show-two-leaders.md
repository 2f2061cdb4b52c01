# Renaming a show gave two leaders, which overwrote each other

**Seen.** A standby restarted with the renamed file, and led beside the leader. An acknowledged patch was lost.

**Cause.** etcd's folder was the name in the controller's file. And a leader offered its table on a status from before
the device obeyed it.

**Fix.** etcd keeps an alias for each of the show's names, which gives its folder. Controllers claim those of their
file, and the leader claims the present name. With no alias yet, the folder is whichever of `name` and `was` was written
last, so existing stores are found. A table is offered only once the device obeys this leader, and one from another
store is compared as in [K12](bug-K12-old-store-undoes-acknowledged.md).

**Test.** `store.Etcd.AShowKeepsItsFolderThroughTwoRenames`.

**Cost.** Three more calls to etcd at start-up, and one more round trip before a device's first table from each leader.
A name that a show has had stays its own in that etcd: another show with it needs a `/FOLDER`.

**Checked.** An independent reader read the change and ran the case again, but did not vary it; it held.
