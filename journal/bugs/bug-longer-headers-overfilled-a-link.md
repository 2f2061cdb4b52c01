# Longer headers overfilled a link that admission had accepted

**Seen.** Twelve mixes in packets of 6 samples filled 88% of a trunk. After a change of latency each packet had 24 more bytes, the trunk needed 106%, and all twelve fell silent for good.

**Found by.** A tester of the clients.

**Cause.** A stream's load counted only the fixed RTP header. A rename, a renumbering, keys and the loss of the controller add bytes too.

**Fix.** A stream reserves enough that the link stays within 99% with its longest header. The controller admits routes and applies by that. `plan` refuses such a file,
and so do `rehearse` and `up` on unused disks. Reading a show does not ask it, so that what an earlier build stored still opens, and its nodes start.

**Cost.** Short packets may fill less of a link: stereo in 6 samples 73%, or 53% on real interfaces, and stereo in 1 ms 89% or 78%. Eight channels keep 90%.
A show that is already fuller takes no apply until it is relieved, but for spares. It still runs its risk, and so does a native plant that is started from such a file: its nodes only warn.
That is `native-plant-has-no-room-for-headers`. A node with an empty disk or store cannot tell a new plant from one that is playing, so a refusal would keep a spare or a controller out of a show.

**Test.** `SharedLinks.AChangeOfLatencyIsRefusedOnALinkThatAnEarlierBuildFilled`, and `test_a_link_that_longer_headers_would_overfill_is_refused_but_kept_disks_still_start`.

**Later.** A native node with an unused disk or store now refuses such a file, as `plan` does. A spare for a plant that is playing needs no `--show`.
