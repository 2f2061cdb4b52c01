# An armed change was acknowledged though a version had removed an output that it was to set

**Seen.** In night 810001235 a restore was acknowledged, but one rack's output 4 "had not been at 0 dB".

**Found by.** The swarm, in a build with [the report of breaks](../why-it-crackled.md), which shifts its timing. Without that the night passed.
Its own show and scenario under other seeds of `corvane rehearse --sim` failed in the same way in 3 of 80 runs. That is a cheaper search than other nights with the same options, since it keeps the near miss.

**Cause.** The restore's patch was armed, and set outputs 1 to 4. Before its sample, the rack took a version that left it two outputs. That trimmed the edit to fit and left no trace, so the cue fired and was acknowledged.
The same change was `superseded` if the version came just after its sample, or took all of an edit's outputs.

**Wrong guess.** That a later gain had replaced the restore's in the same turn. The passing night has that, and rightly says `superseded`.

**Fix.** A trimmed edit of settings is marked as cut, as a trimmed route is. It sets the outputs that are left, and ends as `superseded`. **Cost.** None.

**Test.** `ARemovedOutput.SupersedesAnArmedChangeThatWasToSetItAmongOthers`.
