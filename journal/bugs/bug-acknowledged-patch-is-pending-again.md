# The log called an acknowledged patch pending again

**Seen.** `test_a_bad_sdp_or_sap_gets_a_clear_error_and_changes_nothing` failed beside a swarm. `corvane log` said `pending` just after `route add` had said `acknowledged`.

**Found by.** A run of the whole suite on a busy host.

**Cause.** The product's. A patch that is accepted before the controller knows show time is given its date later. That marked its entry as unsaved, and an unsaved outcome is told as `pending`.
So for one write of the store, the log and a look-up took the outcome back, and afterwards it was announced a second time. A slow disk widens that.

**Fix.** An entry that has only gained a date is written without being withheld.

**Cost.** None.

**Test.** `RequestLog.ASavedOutcomeStandsWhileItsPatchIsDated` holds the write open, and fails every time on the old code.

The test that had failed then passed 200 runs of 200, at a load of 20 to 60 on 32 cores. Beside it ran builds, other tests, and for all but about a minute a swarm of 32 threads at the lowest priority.
