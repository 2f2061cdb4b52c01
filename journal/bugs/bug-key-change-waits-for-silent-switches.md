# A change of keys never ended in a show with transparent switches

**Seen.** In the promise check (`sqlite time 7`) the first keys were still accepted 50 s after they were changed, and `GET /keys` waited for every switch.

**Cause.** Every switch of ours had come to be waited for, but only a boundary clock sends bulletins. That night passed at `49927d3`.

**Fix.** Any other switch is waited for only once it has been heard, as another maker's is.

**Test.** `test_a_change_of_keys_does_not_wait_for_switches_that_never_speak`.

**Cost.** None. A switch that is later made a boundary clock catches up as a box from the shelf does.
