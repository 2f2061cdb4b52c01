# A microsecond from the kernel's stamps

## The problem

`phy` stamps are a stand-in: we compute them from true time. To show that lock does not depend on that, the rig must
hold 1 µs on stamps that nobody modelled. A clock may say locked only with a bound of 500 ns, of which heat takes about
100. Stenholt has five links from end to end, so each may use 80 ns. A cold kernel stamp is 500 ns late, and often 1,500.

## Making the stamps better

On loopback both stamps are taken in the sender's one system call, so the delay between them is only how fast its core
runs that code. Delay in ns, median / 90% / 99%, of 2,000 tries on the worst of four busy cores:

| | |
|---|---|
| one datagram | 640 / 1,025 / 1,493 |
| the third of three | 230 / 450 / 830 |
| the quickest of 4 | 172 / 255 / 517 |
| the quickest of 8 | 144 / 215 / 320 |
| **the quickest of 16** | **132 / 190 / 269** |

The floor was 84 to 87 ns on every core. We had planned two throw-away datagrams before each message. It is better not to
throw them away: each is stamped at both ends, the message carries the intervals between their departures, and the far end
takes the quickest. We guessed that eight would do. In the club, run side by side for 40 s with the same filter, eight left
devices locked for 73% of the time and sixteen for 91%, which was all but the cold start.

Whole trains are still late, in spells of a second or more. Over a bad night the round trip exceeded its shortest by 29 ns
at the median, 220 at 90%, 555 at 99% and 769 at 99.9%. The sim's model gives 46, 240, 581 and 842.

## Filtering them

| Filter | Result |
|---|---|
| `levels`, as for hardware, told to expect 70 ns (8 probes) | Rig: locked 44% of a bad night, 309 ns settled. It took each slow spell for a longer path, and the lucky samples for strays. |
| Weigh each sample by its excess | Rig: 30 ns settled while calm, but locks dropped when racks warmed. Model: 342 ns apart at 30 ppb/s; at 250 ppb/s 698 ns, and **the bound fell short**. |
| The same, with a looser servo | Model: 149 ns at 30 ppb/s and no lock lost, but 422 ns at 250. |
| **And a sample that no delay can explain counts in full** | Model: about 160 and 280 ns, and the bound held. |

The error of a sample is at most half its excess. Weighing it lightly throws that away, so heat went unseen for as long as
the luck was bad. The last row keeps it: the model is pulled to the nearest edge of what the sample allows.

We first charged 30 ns a link for unlike cores, and any excess that lasted 2 s. Along towers' eleven links that cost 57 to
447 device-seconds of lock in two minutes, while the true spread was 140 ns. A switch's slowness delays what it sends up and
down alike, so it cancels along a chain. With 10 ns and 4 s, towers lost 0 to 35 over the same range of settings.

Behind transparent clocks a sample must be lucky on every link at once. There the bound fell short twice in 24,000 claims,
by up to 103 ns, under 375 ppb/s of heat. Adding 50 ns for each switch did not cure that. So there the bound takes
half the whole round trip, as behind an unaware switch, and the pair seldom locks.

## The wall clock

The kernel stamps by the wall clock. Reading it between two readings of the monotonic one leaves tens of nanoseconds of
error, different in each process. The two *coarse* clocks differ by the same amount exactly, so we read those. Any change
is then a step, however small. A stamp does not say on which side of a step it fell, so timed messages are dropped until
the sockets have been emptied once. That costs one exchange.

## Media

Dating every frame by its bundle's stamp would land a stalled sender's whole backlog on a switch at one instant, in a
buffer that the modelled plant never filled. So each frame carries how long before the sending it was due. That is an
interval, and needs no shared clock.

## In the rig

Club with bad-night, three seeds, on four cores of a busy machine: 92 to 126 ns settled and 173 ns at worst, no lock lost
without cause, and none of 9,807 bounds short. One of the three broke `play`: it needed 104 ms of its 100, and the host
stalled for 45.

Stenholt with bad-night **failed over sockets**, in three runs of three on 32 cores. The clocks kept within 139 to 284 ns,
but the plant took 22.6 to 24.8 cores, its busiest consoles fell 230 ms behind, and they lost sound and lock. Sockets
break `play` there with `phy` stamps too ([rig-full-size.md](rig-full-size.md)). So a big plant keeps its rings, and only the
timed messages go as datagrams. True time then crosses with the media, but reaches no clock.
In its one run so far, that held every promise: 15.1 cores, 69 ms needed, 97 ns settled, and none of 78,937 bounds short.

The margin was not wide. One quiet run of the club, on cores that it shared with compilers, broke `status`, and so did a
bad night on a Xeon, though the true spread was under 170 ns. We suspected slower stamps on contended cores.

## The slow stamps were cold memory

That guess was wrong: on the Xeon a core of its own was as slow as a shared one. So we looked at each place in a train,
and by accident at one whose stamps were collected after every eight. The median delays by place were 1,395, 651, 534 ...
then **168, 153, 144, 147**, 576, 618, 521, 614, and so on: four quick after each collection, then four slow. Our reading
is that the kernel allocates a buffer for each probe and for each stamp, and that one just freed is still in the cache.
Sixteen in a row never get one. Quickest of the train in ns, on six to eight busy cores:

| Train | Median | 90% | 99% | Cost |
|---|---|---|---|---|
| 16 at once | 197 to 219 | 344 to 363 | 468 to 508 | 88 µs |
| 64 at once | 163 to 218 | 266 to 360 | 346 to 525 | |
| 8, collect, 8 | 104 to 107 | 127 to 132 | 233 to 246 | 78 µs |
| 8, 4, 4 | 106 | 127 | 215 | 72 µs |
| two rehearsals of 4 to itself, then 4 | 105 | 124 to 129 | 198 to 212 | 57 to 64 µs |
| rehearsing until one is quick, then 4 | 103 | 126 | 202 | 59 µs |

Longer trains were no cure, and adaptive ones no better than fixed. We took **four bursts of four**, which needs no new
message. We then recorded every train of three bad nights (101,000 each). A round trip's excess over its shortest:

| | Median | 90% | 99% | 99.9% | Least of a second: 99% | 99.9% |
|---|---|---|---|---|---|---|
| 16 at once | 69 | 338 | 659 | 957 | 175 | 297 |
| bursts, cores of its own | 53 | 158 | 375 | 571 | 59 | 77 |
| bursts, cores shared with compilers | 50 | 163 | 396 | 563 | 56 | 142 |
| the sim's model, refitted | 58 | 222 | 499 | 708 | 103 | 147 |

The model had been milder at the median (46) than what we measured. It is now harsher than the bursts in every column.

## Where the 500 ns went

We replayed those traces through chains of five `Link`s, as in Stenholt, with modelled oscillators. A typical bound was 247:
50 of doubt, 72 of drift and 125 of noise. Only the noise ever spiked, to 600. A few late samples on one side looked like
heat, and the servo tripled its wander at each of them, without limit. The share of pulses with a bound over 450 ns:

| | 30 ppb/s | 250 ppb/s |
|---|---|---|
| as it was | 0.14% | 3.7% |
| bursts | 0.004% | 0.83% |
| and a servo looser throughout (30 ppb, not 12) | | 1.8% |
| or a gentler leap when it is sure of heat | 0.004% | 1.1% |
| or suspicion loosens it to a quarter of `drift_ppb` at most | 0 | 0.06% |
| **and a late exchange counts by its quicker way** | **0** (308 ns at worst) | **0.05%** |
| and a late sample does not restart the drift term | 0 (387 ns) | 0.33% |

At 250 ppb/s the chosen row's bound fell short in none of 238,000 pulses of the quiet trace, and in up to 21 with the model's
noise, with no error over 420 ns. The last row was meant to cure that. It did not (26, on a harsher model still), and cost
whole plants their lock in 10 nights of 24 against 1, so we dropped it. In whole plants no bound fell short in 150,000 claims.
