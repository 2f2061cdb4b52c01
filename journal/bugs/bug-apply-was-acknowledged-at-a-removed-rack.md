# An apply was acknowledged at a rack that had not heard of it, once a later apply removed that rack

**Seen.** An apply that reused a name waited for a rack that was cut off. The next apply removed the rack. The first was then acknowledged there, while the rack played on by the old show.

**Found by.** The swarm (310001912).

**Cause.** A receiver that had only to save a version counted as done once it had left the show.

**Fix.** It is waited for as its removal is. `--switched-off` ends both waits. **Cost.** None.

**Test.** `test_check_versions.py::test_a_version_that_reuses_a_name_still_waits_for_a_rack_that_the_next_one_removes`.
