# A label made a recall seconds late

**Seen.** At ten sites, racks switched 1 to 5 s after the reply's sample if a label was typed at the same moment.

**Found by.** An independent test.

**Cause.** Receivers hold a scene until its release, and the controller began the label in between. A turn also has one time, so a sample that was chosen after long work was already past. And a scene was sent to receivers that had yet to get the new version, and could not take it.

**Fix.** While a scene is held, only mutes are served, and a version that commits is not followed. No sample is chosen in a turn that has done long work, nor for a receiver that awaits a new version. See [the decision](../edits-at-scale.md).

**Test.** `tests/control/deadlines_test.cpp`, `controller_queue_test.cpp`.

**Cost.** A recall that meets an edit is given a later sample. Other requests wait for a release, which takes milliseconds, and at most a second.
