# Neighbours stay in line, whatever their time does

## The problem

`align` is promised on any two outputs that a sound timing path has joined for 2 s. [A review](changed-tests-review.md) found three exceptions
in the checker that the promise does not make. We removed all three, and saw what failed.

| Exception removed | What then failed |
|---|---|
| 2 s more after the sender is renumbered | 7 of 500 `--meet blackout` nights, with outputs 1 to 15 ms apart |
| Parts that a faulty path joins to their grandmaster | Both tests of `kernel` stamps between machines, in three runs of three, by up to 345 µs. 2 of 1,900 harsh nights |
| 2 s more for neighbours whose time gives way together | Nothing in those nights |

The path between machines is not sound, but the promise is about the path between the two outputs, and that one was. So no exception is left.

## A silent output began before its neighbour had moved

When one end of a route is renumbered, a sounding output waits 400 ms for the other end. A silent one began at once in the new place, and the two echoed.

| Option | |
|---|---|
| The sounding output moves at once | Not built. It loses packets whenever both ends are renumbered alike, and for a jump of 1 to 3 ms a receiver cannot tell which case it is in |
| The silent output joins the old place | Not built. It would echo the other field on purpose |
| **The silent output waits** | For 675 ms, and only after a change at one end that is small enough for anything to have sounded across it. Packets carry the age of the change, since a new receiver did not see it |

That left 1 of 600 nights. An output that had just begun could not move while it was being repatched. And with a pause of 2 ms, two that heard of
the new time 4 ms apart still overlapped. Such an output now falls silent, and begins again like any other. Our first version of that let a replayed copy,
in time only for the old place, keep it sounding there for 9 s.

The wait was first 600 ms, and two nights had an output that was sounding over 200 ms late, and had not run out by then. The price is 0.7 s more silence after a repair, when the two times are under 250 ms apart.

## Each node followed its own noise

Behind a faulty path, neighbours choose different legs, remember different courses and start at different moments. They were marked, but they were apart.

| Option | |
|---|---|
| Follow the sample clock of one's source | Not built. A part with two faulty entries has two sources, and the choice changes with each pulse |
| Ignore an estimate that does not prove the clock wrong | Not built. Behind an unaware switch the bound is many times the error, so this would make honest plants worse |
| **One node sets the course for all that accurate links join** | [timing.md](../docs/design/timing.md#neighbours-behind-a-faulty-path). It passes on the sample clock itself, so a change of leader moves nothing |

Two outputs behind 1 ms of jitter, one on each network (`common_course_test.cpp`), on four seeds, both judged by the new checker:

| | Worst distance |
|---|---|
| Before | 152, 99, 82 and 52 µs |
| After | 46, 29, 42 and 43 ns |

What went wrong on the way:

- **The leader slewed at half speed**, so that followers could catch up. After every repair some nodes were poor for a pulse and others were not, so they slewed at two
  speeds. The next swarm had 12 failures of `align` in 22,080 plain nights, where the one before the change, under the old exception, had 1 in 13,760. All now slew alike. A delay before a node counts as poor did not help, and we took it out.
- **An island was poor for ever**, because we measured the error from show time. What matters is the error from the leader.
- **One exchange looked like a good estimate.** It has no rate, and neighbours slewed 120 ppm apart for a pulse. The error is now that at the next pulse.
- **Old courses went round in a loop**, a message every few hundred microseconds, once a neighbour could withdraw one. After a change for the worse, only a newer issue may now improve on it.
- **A node that was waiting to set its clock asked nobody**, and began 147 µs from a neighbour that had a good time.
- **With a fifth of all stamps bad, links took over 2 s to be trusted again.** We did not make the main model recover faster, since locks rest on it. A second model uses only
  exchanges that agree with each other, and serves only the sample clocks. It mended all six harsh seeds of that kind.

## Other causes that the swarm found

| Seed | Cause | Mend |
|---|---|---|
| `--harsh` 102130198, 211000101, 251620067 | A bad stamp on the other leg entered the average of the two legs, and renumbered a clock in holdover by up to 37 ms | The average leaves out a leg that has just jumped, and any opinion beyond the estimate's own error |
| 100110216 | After a freeze, a backlog that was too late to play counted as sound, so the output kept an old place | Only what is played counts |
| 90111422 | Under a flap, an output waited 1.2 s for a good moment to begin its slew | It waits 0.8 s at most |
| 264240458 | An output that waited for another route counted on a lag that was shrinking, and overlapped it | It does not count on it |
| 100121519 | The controller kept the time of an unlocked survivor 9.5 s ahead. Scenes waited that long, and one over 10 s ahead overtook them | A locked device displaces it at once. A cue that is too far ahead takes the nearer ones with it |
| 244480406 | A bad arrival stamp on a status put a device's time 237 ms ahead, and a scene fired early | The age is counted from when the status was read |
| 234320463 | A scene was saved again without a receiver, and acknowledged while an earlier deletion there was only queued. A lost store brought the old share back | The save waits for that receiver |
| 324060080, `--edits --keys` 500506 | A late output lost its route and had the stream again before its lag had sounded out. It began in its right place with no pause, a jump of 9 or 175 ms | It takes up its old place. A forced pause was not built, as it would drop packets that are owed |
| `--meet blackout` 9700206, and plain 335920094 | A route that was replaced before it had played added its lag to the next one's wait, which cost 3 or 4 packets | It adds none |
| `--harsh` 331460066 | Both ends were renumbered at once, but by 1 and 4 ms. A silent output took that for agreement, and began 3 ms from a sounding one | It waits if the shift is not what it was before |
| `--harsh` 780057 | An output was repatched while it left its old place. The new route took a replayed copy for the newest, and went back there | It knows the last stamp that the old route played |

## False alarms

| Seed | The checker |
|---|---|
| 214201482, `--meet blackout` 235760020 | took packets that another life of the sender had captured, on another time, for these |
| 224420432 | forgot a route that had slewed before its lag had sounded out |
| 70100173 | assumed that a request reaches its receiver within 1 s. It had waited behind others, and a flap then took its join |
| 201402809, 201402977 | demanded alignment of two devices that a false `declare-off` had let say locked under different leaders. `time` excuses just that pair, and nothing could align them |

We also took 201301196 for a false alarm, and eased the wait for a controller. It was a roll call that held up the receiver, and an independent reader had the easing undone.
The same reader showed that 1,150 nights did not need our allowance for gaps just after a renumbering between ends that had long been joined, so that is gone too.

## What is left

- An output that is over 100 ms late can still jump with no pause, if its stream is back more than 100 ms after its last packet and before the lag has sounded out. No night has shown it.
- A receiver that joins a stream just after unequal renumberings at both ends has not seen the old shift, and does not wait. No night has shown it.
- `--harsh` 321000083 breaks `status`, and `gaps` only follows from that. The grandmaster that founded the time was behind 83 ms of jitter. A device with a sound path to the other one had no time until the jitter ended, at 12.6 s.
  The likely cause is `time_to_set`, which waits for as long as the estimate's error would take to slew, even for a provisional time.
- `--harsh` 322400036, 322440006 and 331500029 (`align`, at worst 70, 39 and 49 µs) all have transparent switches and a delay or jitter fault. They look like 251080011 below, but that is not proved.
- 334120000 (`play`): a scene was recalled 9 ms before the controller lost its store, and an output then ran a route that the checker did not allow. Not traced further.
- A route that begins in the milliseconds between its two ends' renumberings can lose those packets. No night has shown it.
- `--harsh` 251080011, 281780058 and 301780008: on a transparent segment whose masters are behind delay faults, two devices do not measure each other, so they share no course.
- `--meet blackout` 255220021: show time itself ran about 115 ppm fast under a leader with no quorum. With both slews on top, an output moved 1.08 µs in a millisecond.
- 304220264: as a fault ended, two neighbours each held an estimate that claimed to be good, and the two differed. Neither follows the other, and they were up to 28 µs apart for 60 ms.
- These came in the last swarms, still fail, and are not traced. `play`: 354780026 and 372360588, `--harsh` 362380043 and 371360057 (1, 305, 39 and 277 packets).
  `align`: `--harsh` 351080007 (173 µs) and 372780140 (25 µs). `gaps`: `--harsh` 371460006. `rejoin`: `--harsh` 372460074.
- A scene that is saved again can still be acknowledged while an earlier deletion of a share is issued but not yet proved.
