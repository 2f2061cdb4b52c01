# A clock took its rate from one exchange, and kept it through a stall

**Seen.** On a host that withheld half of its time, two outputs were 34 µs apart.

**Found by.** A benchmark, whose files were not kept. So this cause fits it, and is not proved to be its own.
Stalls alone never took two outputs over 0.2 µs apart. With a root switch that restarts, they came to 8 µs on installed nodes, and to 33.5 in the simulator.

**Cause.** A new link's first exchange gives an offset, and no rate. A clock that had coasted for some seconds preferred it to its own memory, which is right for the offset. But it took the rate too, which was out by the difference of two crystals.
The next exchange mends that in 125 ms. A stall put it off for seconds: 18 ppm for 1.8 s. The clock said `unlocked` throughout.

**Fix.** It steers to the offer's offset at its own last good rate, while that is the better known and the two agree on the time.
In six simulated nights in which every node was frozen half of the time, the worst error fell from 33.5 to 10.3 µs. What is left is the offset of an exchange that is itself old, and one case between two leaders that was not traced.

**Test.** `AStalledClock.KeepsItsOldRateThroughTheFirstExchangeOfANewLink`. Its night had 74 µs, and has 0.6.

**Cost.** None seen in 120 fresh nights.
