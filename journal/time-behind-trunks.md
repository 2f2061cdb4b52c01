# Time behind trunks

**The problem.** Four rules of the clocks assumed that a good estimate comes to whoever waits. Behind a trunk none does, since the bound is half of a round trip.
So a backup led with an old estimate, an order was never obeyed, a remote site's clocks were not set for 80 s, and every slew was an alarm.

**How a clock knows.** Its own link is a memory port with exact stamps, so it cannot tell.

| Option | Result |
|---|---|
| Go by the size of the bound | Rejected by reading. A cable with a fault looks the same, and there a clock should wait. It would also change every random night. |
| A setting from the show | The show does not know of trunks, and the leader's own machine is not behind one. |
| **A flag that each trunk's end adds to the estimate** | Chosen. It is in a spare bit, and changes nothing on a plant with no trunks. |

**What a new leader continues.** The narrowest earlier estimate moves its own machine, which has followed the later ones. The latest estimate would move it too, by reading, since a sample clock slews towards a noisy estimate at only 20 ppm.
So it leads with its sample clock, and adds the distance from its estimate to its error.

**The other machines** then see a time that is off by the new leader's error and by both of their own paths'. Renumbering is for another time, and costs a skip. This is the same time, and no alignment is assured either way.
So they slew, by up to 10 ms. At first that was only as far as those errors explained, which [was too little](bugs/bug-unlike-paths-skip-sound-after-an-outage.md). The limit keeps a slew to 20 s, and its bite from the latency small.

**The sweep** makes one of six paths creep by 1.8, 4 or 9 ms, on round trips of 0.3, 2 and 40 ms. Then it kills the leader or orders a takeover, drains the queue, and orders the lead back. No sample clock is renumbered, in 450 seeds.
On real processes the lead was ordered to a remote site and back, over a path of 44 ms one way and 36 the other. No sample was skipped. `status` said FAILING for the first five looks after each order, a second or so apart, probably while the new leader's inherited error stood.

**A side effect.** When 2 ms of delay changed sides, outputs used to be renumbered to the new, equally wrong estimate, and were over 500 µs apart. They now stop 210 to 270 µs apart. The test of true bounds took the former as its proof that the fault bites, and now asks that of the clocks.

**Two leaders for 17 s**, in [night H](real-machines.md), is not this cause as far as a model shows. An old estimate has an old quorum, so its leader gives way as soon as it hears the other.
In the model, one leader is left within 2 s of up to four pauses or partitions of a grandmaster's machine, or the witness's. In that night a host took 5 of 8 cores from blue's hub for 40 s, and a grandmaster that hears no pulse for 440 ms must lead, unlocked. That is a guess, as the night's evidence was not read again.

**Wrong guess.** That a pause feeds stale stamps to the filter, and so widens the bound for 20 s. In the model the bound is back at 0.3 ms within half a second of a pause of 6 s. On real processes `status` was protected again some 10 s after a pause of 4 s. [The alarm](bugs/bug-slewing-behind-a-trunk-is-wrong-time.md) was what called a draining queue a wrong time.
