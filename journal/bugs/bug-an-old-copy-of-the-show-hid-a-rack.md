# An old copy of the show hid a rack from mutes

**Seen.** A standby was off while an apply added a rack. It started with the new file while etcd was down, and a mute of all missed that rack.

**Found by.** An independent test of [dated mutes](../dated-mutes.md).

**Cause.** Its copy of the store took the place of its file, however old the copy was.

**Fix.** A file has no version, so neither can be shown to be the newer, and choosing the file would lose the spares. A standby now mutes the stored show's racks, and also those whose names only its file has.

**Test.** `ItMutesARackThatItsFileHasAndItsCopyOfTheStoreLacks`.

**Cost.** A standby compiles its file again at each new version. It counts a rack of a file that was never applied among those that it is sending to.
