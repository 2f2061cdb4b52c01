# What a switch should do with PTP

## The problem

PTP assumes that both directions take as long. A queue in one of them puts the clock out by half the wait. We built every
usual remedy, and ran them all under the same loads.

## The experiment

`bench/clocks`, in the sim with `phy` stamps of ±20 ns. A grandmaster, two switches, and a 1 Gb/s uplink that is flooded
downwards so that a frame without priority waits 50 µs on average. With bursts the line is idle 18% of the time; with the
standing queue, 1%. The naive servo is PI with no delay filter. Only the rows that say so give timing priority.

The worst device's error from the grandmaster in ns, mean / peak. Median of ten fresh seeds, and the worst in brackets:

| Switches | idle | bursts | standing queue | Locked, in bursts |
|---|---|---|---|---|
| unaware, naive servo | 2,168 (2,169) / 2,178 (2,182) | 23,361 (25,525) / 41,253 (43,420) | 21,983 (23,026) / 42,716 (51,895) | 0% |
| unaware, priority | 2,168 (2,169) / 2,178 (2,182) | 1,891 (2,013) / 3,502 (3,899) | 2,472 (2,562) / 3,706 (4,188) | 0% |
| unaware, levels filter | 2,661 (3,268) / 2,669 (3,276) | 2,543 (3,165) / 2,795 (3,347) | 2,644 (2,828) / 2,802 (3,399) | 0% |
| unaware, lucky filter | 2,724 (2,958) / 2,762 (2,978) | 3,055 (3,404) / 3,559 (4,319) | 3,590 (3,794) / 4,600 (5,254) | 0% |
| unaware, priority and levels filter | 2,661 (3,268) / 2,669 (3,276) | 2,583 (3,144) / 2,804 (3,390) | 2,531 (2,696) / 2,770 (3,298) | 0% |
| transparent | 1 (6) / 15 (21) | 2 (6) / 16 (22) | 2 (6) / 15 (18) | 95% |
| boundary | 1 (4) / 14 (17) | 1 (4) / 15 (17) | 1 (4) / 14 (16) | 95% |

The 5% is the cold start. No clock behind an unaware switch said locked, and no bound fell short.

## What it shows

- **The failure is as predicted:** 22 to 25 µs. It is a little under half the wait because of the idle error below.
- **Priority leaves 3.5 µs.** A frame that has begun to leave is not interrupted, and a full one takes 12 µs.
- **A filter removes the queue, and still leaves 2.7 µs.** We expected tens of nanoseconds, and had missed that the error is
  2 µs on an *idle* network. A store-and-forward switch holds a long Delay_Req for longer than a short Sync, and followers
  that answer the same Sync queue behind each other. The shortest round trip is itself lopsided, and no filter can see that.
  So the bound takes half the whole round trip. With club's 25 devices on one flat segment it is 25 to 220 µs: true, and useless.
- **We expected `lucky` to beat `levels` here**, and had made it the default behind unaware switches. It did not, so it is not.
- **Transparent and boundary clocks are alike** on two switches, with no priority at all.

## Why boundary is the default

They part on bigger plants ([servos.md](servos.md)). Ten transparent clocks add twenty stamps to each measurement, so heat
hides for longer: towers is twice as far apart, and can lose its lock. A grandmaster must also answer every device itself,
and no switch can lead when every grandmaster has gone.

Our transparent clock does not learn the leader's rate. With priority a message stays for microseconds, and 40 ppm of that
is nothing. It refuses to vouch for a stay of over 3 ms, since after a freeze the error could *shorten* a round trip, which
a follower would believe for good.
