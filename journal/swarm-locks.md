# The swarm's failures of locks, bounds and elections

## The problem

Of 20,000 fresh nights, two lost a lock or ended without one, and one exceeded a bound. Of 2,000 harsh nights, eight broke `status` and two exceeded
a bound. Older seeds were still open too. Each was replayed with a trace of every exchange and every status. More came from later rounds, and from
nights with their routes taken out, which run about 15 times faster. Seeds marked † are of that kind, and do not replay with sound.

## The shortest round trip, under heavy noise

All eight harsh `status` failures were links that never recovered after the noise had ended.

| The shortest was | Because | Now |
|---|---|---|
| Too long, so that good exchanges were refused as bad stamps | A run of round trips kept the spread that it had under the noise. Its margin took over 10 s to shrink. | A run begins again when its spread exceeds the tolerance. |
| Too short for good, so that every exchange looked delayed | It was the second lowest of a few noisy samples, plus a tolerance that had not been learned yet. A run far above it then "proved" it. | It is the lowest run of three, plus the widest tolerance since. A noisy link settles after 12 or 24 exchanges, not 8. |
| Too long, and a bad stamp was believed (500627† broke `time`) | Nothing recorded how loosely it was known. | Its margin is kept. What exceeds the present noise enters the bound. |

Letting a shortest that was learned under noise rise again would also have cured the second. It was rejected on paper: a delay that came during the noise would be taken for the cable.

A harness fed both ends of one link, on 20,000 seeds for each row. *Stuck* is a wide bound 7 s after the noise ended (over 150 ns before, and over 200 ns after).
*False* is an error beyond the reported bound, in a lock and in a holdover.

| Bad stamps | Stuck, before | after | False, before | after |
|---|---|---|---|---|
| All, by up to 10 µs, from the start | 2,473 | 6 | 77 and 152 | 1 and 0 |
| Up to 30%, by up to 1 s, from the start | 1,176 | 13 | 10 and 9 | 1 and 2 |
| All, from a random moment | 204 | 3 | 31 and 53 | 3 and 5 |
| Up to 30%, from a random moment | 930 | 0 | 0 and 4 | 1 and 0 |

The false claims had two causes.

- **A link's first exchanges.** Any two lie on a straight line, so a link could lock with a rate that was over 10 ppm out. It now carries a doubt until five exchanges have borne out
  the declared noise, or nine have measured more.
- **The first noisy exchange looks like a jump in temperature**, and the servo follows it. The distance from the course before the jump now stays in the bound for three measurements.
  That made the allowance for the round trips' scatter needless (22 false locks in 60,000 with it and without), and it is gone.

What went wrong on the way:

| | |
|---|---|
| Heat at the declared rate counted as a jump | The heat test passed on its one seed, but 66 of 200 seeds lost a lock, against 3 before. Heat comes on gradually and scatters no round trips, so it is now told apart: 1 of 100. |
| The first exchange after a long cut counted as a jump | A successor inherited 98 µs. A course that was already over 2 µs in doubt is not kept. |
| A young link's doubt was filed as a surprise | A surprise stops a clock from keeping its better estimate, so each change of master behind a transparent switch cost the lock. |
| Every link that began noisy waited 24 exchanges to settle | Chance makes a few quiet links look noisy at first. One had nothing on disk at a blackout 2.3 s in, and then believed a delay of 144 µs (`--edits --keys` 262440078), and another broke `time` by 180 µs (322140017). Up to three times the tolerance now counts as quiet, and moderate noise waits 12. With 12 for all, 45 links stuck and not 7. |
| A cap on the learned noise | More links stuck (33 against 13). Dropped. |
| The legs' first cross-check was a race | Links restarted their models when the rate became known, and one leg was proven 250 ms after the other. A device locked 2 µs out. They no longer restart for that. |

## An ordered handover

The successor waited 500 ms for the voters' leases, and every bound aged meanwhile. With heat or a steering reference that passed 500 ns (100114693, 65143720, 80112062, 93300189).

| Option | |
|---|---|
| Wait for calm before taking over | Not built. The successor cannot see the heat at other clocks. |
| The old leader lets the leases run down, and serves time meanwhile | Not built. It is plainly safe, but a handover would take up to 0.5 s. |
| **The old leader releases the leases once it has stood down** | The successor had its quorum and had shed its inherited error 24 ms after it took over (100114693). |

A release frees a voter only for the one reign that names the released one as its predecessor. That reign assumes that its predecessor had a quorum until the release.
So it waits a whole warrant, unless every device pledges for that long. To make room in the datagram, the two variances of an estimate became floats.

## A lock that flickers

As a bound came down through 500 ns after jitter, locks were taken and lost between pulses. `rejoin` blames that on any device that has just returned (80130688, 90142120, 201002275).
After a loss of over a second, a lock now waits until the bound is under 350 ns, for 2 s at most, and until it will last to the next pulse, for 5 s at most. A brief loss and a cold start do not wait:
with the cold start included, the club under five times its noise was locked for 98.4% of two minutes. Holdover has a like rule, for hosts whose bound sits near half a sample.
This replaces `experiments/few-voters/lock-until-next-pulse.patch`.

## Behind transparent switches

A port measured only the clock with the best claim, even when the path to it had failed and a neighbour on the same segment had a good time (63000018, 92120066, 202300449, 202400378).

| Option | |
|---|---|
| Add the link's trouble to the master's cost | Not built. A port that stops measuring the master forgets the trouble in 4 s, and goes back. |
| A follower in need asks for a relay | Not built. The relay would have to go on serving after the request had ceased. |
| **A port may serve and measure at once** | In a tree, whoever has a sound path to the follower sees the same fault, so no request is needed. |

With transparent switches forced into every harsh plant, the first relay left 5 failures in 1,500 nights†. After the cures below, 2,500 had none, those 1,500 among them.

## Single causes

| Seed | Cause | Cure |
|---|---|---|
| 261140158 (`time`) | After a false `declare-off`, both leaders died. For 45 ms two devices said locked and named no grandmaster, which the checker took for the same one. | A lock names the grandmaster that it rests on. |
| 224500463 | A device took a lock from a pulse that a neighbour had kept, 2 s after its last source. | A lock that returns waits for a fresh pulse. |
| 501608† | One weak measurement ended 2 s of coasting, and with it the allowance for heat. The lock was 544 ns out. | The model widens by what heat may have done. |
| 261280251, 515418† | A clock was set by an estimate that had just jumped by milliseconds, or led with one. | Such a jump counts as error when a clock is set, and against the course in hand. |
| 502412† | An estimate that had jumped was kept for seconds. | A surprise grows with age. |
| 503776† | A variance grew so large that the claim was refused as malformed, and with it every Delay_Req. | Such a link offers nothing. |
| 512752† | A cable's declared length was taken off a delay of 49 ms, so the doubt was 180 ns short and the legs seemed to disagree. | Beside a plain delay, the whole round trip is in doubt. |
| 605051† | An even delay came while the ports changed roles, and exchanges were 0.5 s apart. | The longest gap is the link's timeout. |
| 200760 (`--edits --keys`) | A flap changed the leader every 585 ms, and each change began the wait for a first time again. | The wait begins again for 3 s at most. |
| 271080079, 542229†, 540634† | An order waited up to 3 s for the leader to shed its inherited error, and the handover came after the 2 s that an election has. | It no longer waits for a large error, under which nobody is locked, and lapses after 1.2 s. |
| 542738†, 544401† | A master that flapped was never tried for long enough to count as failing. A relay yielded to another that could not hear it. | A troubled master fails at once, and a relay measures the one that it yields to. |
| 291620003 | A delay crept in through a link's first second, and the young model took it for a rate. The lock was 1 µs out. | Any excess over a rough shortest enters the bound, and a young model that has followed one starts again. |
| 301260100, 530835† | Under wild stamps, a backup that had never had a good estimate led with its latest, 124 ms out. | It leads with the best that it has had. |
| 304460026 | A lock that was deserved once, long before, had used up the wait against flicker. | That wait begins again after 2 s. |
| 326580000 (`--meet blackout`), 321020088 | One good exchange after seconds of jitter gave the offset, and the model went on trusting a rate that heat had moved. The lock was 586 ns out. | If the offset has moved over a gap, the rate is in doubt until the next exchange. Doubting it after every gap took the club's spread after 2 s without a source from 40 to 102 ns. |
| 342600041 (`time`) | Under a delay of 16.7 µs, one bad stamp took just that off a round trip. The exchange looked direct, and the lock was 8.3 µs out. | A direct exchange among delayed ones that moves the model far must be confirmed by the next. |
| 231360105, 301780008, 544650† | The only neighbours with a good time had it from the faulty master, by a measured detour. Or the first relay's own path was faulty. | They relay too, and a faulty relay is passed over. |
| 352120036 (`--edits --keys`, `time`) | A link had four exchanges before a delay came and one end lost its disk. The first two, made before the rate was known, did not agree with the rest, so nothing was remembered. | Round trips agree within what the unknown rate allows. |
| 224480195, 510009† | A backup took 2.02 s and 2.5 s to lead. | It waits less behind a troubled link if its estimate is good, and asks less of a provisional time. |

Other cures had already changed the nights of 224500463, 304460026, 501608†, 502412† and 530835†. Their cures follow from the traces, and the seeds no longer test them.

## Two faults of the tests

- **Not all locked at the end** (100111263, 201202146, and `--armed` 100091551 and 100091874). A reference or a wrong calendar had put two times 47 ms apart or far more, and the night allowed
  48 s to slew. Such nights now go on to a `set-clock`, and all must be locked after it. A night that starts in parts has the time to slew that a blackout has (274140031).
- **Bounds against a leader that still slews** (100122271, 211400044, 214301118). The devices were right, and the leader's own sample clock was 20 to 150 µs from the time that it served.
  [promises.md](../lab/checker/README.md#the-figures) has the rule.

## Still open

| Seed | |
|---|---|
| 560885†, 561823† | With transparent switches forced in, 2 of 2,500 further harsh nights lost a lock. In one, no relay served for 0.75 s while another took over. The other is not traced. |
| none | A delay that creeps in from a link's first exchange can hide in the first shortest's margin for a second: 120 ns of error under a reported bound of 104. |
| `--harsh` 342600041 | A bad stamp can also cancel part of a delay. One holdover was 13 µs out with a bound of 8.7. |
| `--harsh` 353000009 | Just after a takeover, amid even delays, a lock was 400 ns out with a bound of 247. Not traced. |
| 540387† | An even delay of 297 ns, under stamps of ±30 ns, was not recognised as even. |
| 545437† | Under 1 µs of noise from power-up, a holdover was 11.6 µs out with a bound of 10. |
| 546559† | Behind a very noisy link, a backup that had never set its clock took 3 s to lead. |
