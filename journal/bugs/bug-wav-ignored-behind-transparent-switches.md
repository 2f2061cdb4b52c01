# A rehearsal with no boundary switch acknowledged a new `wav`, and ignored it

**Seen.** The stream went on with its old sound. A new `dscp` was ignored likewise.

**Cause.** The controller knew a rehearsal only by the reports of its boundary switches.

**Fix.** The world tells the controller that its plant is modelled.

**Test.** `AnApply.ThatGivesAStreamAnotherWavIsRefusedInARehearsal`. **Cost.** None.
