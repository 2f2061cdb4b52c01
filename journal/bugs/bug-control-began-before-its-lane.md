# A starting device had show time for 0.8 s before it sent anything

**Seen.** In a cold start of the installed Stenholt on a busy host, a stage box had show time at 1.44 s and its table at 1.85. It captured its first packet at 2.22, so `play` broke.

**Found by.** The benchmark.

**Cause.** The thread that becomes the first lane started control before it took its own priority. Control took a real-time one at once, while the lane was still an ordinary thread on a full machine.
A service has its priority from its start, so it is rehearsals that showed this.

**Fix.** Control waits until the first lane has its priority and its core.

**Test.** `ADeviceThatStarts.TakesNoTimeAndNoRoutesUntilItsFirstLaneCanKeepThemUp`.

**Cost.** None.
