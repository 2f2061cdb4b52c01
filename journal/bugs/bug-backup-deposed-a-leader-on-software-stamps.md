# On software stamps the backup deposed a healthy leader

**Seen.** Under a PTP profile on veths, the backup took the lead 2 s after the founding, and kept it.

**Found by.** The check of the promises.

**Cause.** Every link is poor on software stamps, so the leader says that it is failing. The backup's one try is not for such stamps, but it knew them only by their being far from the wire, and a veth's are not.

**Fix.** Coarse stamps rule out the try too.

**Cost.** None.

**Test.** `Takeover.IsNotTriedForTheSakeOfSoftwareStampsOnVirtualCables`.
