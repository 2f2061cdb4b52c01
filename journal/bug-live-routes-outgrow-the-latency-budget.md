# Live routes can outgrow the latency budget (open)

**Seen.** At 3.8 ms, seven acknowledged routes filled two 100M trunks in a row to 80%. The last packets then needed 3.2 ms, and with red cut and blue 2 ms late they were lost.

**Found by.** A reader of the code, and then the sim.

**Cause.** Admission counts rates. Only `plan` works out the budget, for the file's routes, and it only warns.

**Not mended.** No change was tried. Refusing by the budget was weighed and left: it is an upper bound that a show file may exceed, and such a show plays whole while either leg is on time.
It would refuse every later route there. A fix needs a tighter bound, and a way for the crew to accept a smaller skew window.

**Test.** `tests/bugs/live-routes-outgrow-the-latency-budget`.
