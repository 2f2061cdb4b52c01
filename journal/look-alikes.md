# Runs that look alike

**Problem.** Nine known issues had no fix, because a node sees the same in two situations that ask for different answers.
The rule is to give the answer that is safe in both. Where that answer breaks a promise, or already is what the node gives, the issue is a [limit](../docs/reference/limits.md).
Each has a test in `tests/blackbox/test_limits.py`, unless another is named.

## Every answer breaks a promise

| Run A | Run B | What the node sees | Answers |
|---|---|---|---|
| 2 µs of delay both ways comes to an amplifier's cables, and stays | The same, but it [turns while the amplifier warms](bugs/bug-heat-hides-a-turning-delay.md) | Stamps that differ by less than their noise | `locked` breaks `time` in B. `holdover` breaks `status` in A |
| A small show's first night | Half of a split [restarts from that show's file](bugs/bug-island-with-only-a-file.md) | The same files, empty disks and neighbours | The same two |

Both lock. A is an ordinary night, and B needs a coincidence or a wrong file on every box. To say `holdover` would mean that no show without a controller ever locked by itself, and that every longer round trip needed `accept-cable` at once.
Heat alone, or the turning alone, gives `holdover`.

In the next two, the safe answer costs only time, so it is given.

| Run A | Run B | Answers |
|---|---|---|
| A noisy grandmaster's noise soon ends | It lasts | Waiting breaks `election` in A. Leading [breaks `align`](bugs/bug-guessing-grandmaster-parts-outputs.md) in B |
| Oscillators wander under a delay on eleven links | The delay [passes to one direction](bugs/bug-opposite-delays-pass-as-wander.md) | `holdover` breaks `status` in A. `locked` breaks `time` in B |

Their tests here run only A, and show that nothing else breaks. The pages that are linked name the tests of B. [An earlier check](bugs/bug-rare-nights-with-no-edits.md#the-pairs-and-the-changed-tests-checked) upheld both pairs.

## One answer is safe in both

| Run A | Run B | The answer |
|---|---|---|
| An edited file adds a stream | It swaps two streams' names (`ShowEdits.NorDoesItIfBothEnds*`) | A reported silence |
| A first night with a zone off | Half of a split, from a file with other voters | `holdover` |
| A new plant that is off | A lost store that is cut off | The file, with `confirmed: false` |
| A box is away with the first key | That key [was stolen and retired](bugs/bug-returning-box-shared-no-key.md). The show's key file is the same | A new key file has only the newest key |
| A power cut just after a device has saved its gaps | A cut 250 ms later, which leaves the same disk (`Telemetry.ALongOutageUntilAPowerCut*`) | The log has the gaps that are certain |

[The first three were checked](promise-check-7.md#three-answers-that-must-be-safe-in-two-situations). The last could shrink from 310 to 80 ms with 100 commits a second, but those would wear out a disk whenever a sender is off.

## Checked

Model-labelled, by a reader who wrote none of that work. Two of the six arguments do not hold, and those are [open bugs](../docs/reference/known-issues.md) again.

| Pair | Verdict |
|---|---|
| `heat-hides-a-turning-delay` | **A bug.** The runs do look alike, but `holdover` is safe in both, as its own page says. It is the answer behind transparent switches, and in the deep plant above. Run A would lose only 25 s of lock, since it needs `accept-cable` then anyway. |
| `island-from-another-file` | **Holds.** With an older disk, run A is any night at all. `holdover` in both would mean that no plant ever locked after a power-up without an order. |
| `stock-election-is-slow` | **Holds.** The safe answer is given. In the six kept nights only `election` breaks, with times of 2.2 to 4.8 s. |
| `even-delay-costs-the-lock-early` | **Holds.** Run B had been made only on another plant, so we made it on the towers. Far clocks were up to 936 ns out when they left the lock, so there is no room to keep it longer. Nothing shows that a better estimate is impossible. |
| `new-key-file-shares-no-key` | **Holds,** by reading. Silence is given, and the other answer revives a stolen key. Where a controller is in reach, `key box` could narrow it by asking. |
| `last-gaps-miss-the-show-log` | **Holds for 80 ms, and the rest is a bug.** Eight amplifiers lost power while the controller heard them, and the log lacked 130 to 250 ms of gaps that they had already recorded. That is a chosen interval between reports. A shorter one costs no commit. |

**Run B found a new false lock,** `delay-turns-after-a-ramp`. So the turning alone does not always give `holdover`. In the sim, with a passage of about 30 ns a second:

| Before the passage | Nights that broke `time` | Worst |
|---|---|---|
| The towers: a step of 1 µs on the trunks | 0 of 40 | 755 ns |
| The towers: a ramp to 2 ms on every link | 1 of 40 | 1.10 µs |
| Two chains of nine: that ramp on the trunks | 0 of 60; and 2 of 60 at 19 ns a second | 1.01 µs |
| The same, and on the amplifiers' cables | 23 of 60 | 1.43 µs |

[Its page](bugs/bug-delay-turns-after-a-ramp.md) has the causes and the fix.

## What `holdover` cost

Both nights of the turning delay [now give `holdover`](bugs/bug-heat-hides-a-turning-delay.md#the-fix).
So does [an island with only a file](bugs/bug-island-with-every-device-of-its-file.md), if that names a controller.
These are the shares of their waking time for which devices were locked, in the sim. The scenarios have seed 1, and the towers and Stenholt have no streams. No cold start grew longer.

| | Before | After |
|---|---:|---:|
| The club: `quiet`, `bad-night`, `changeover` | 97.6%, 98.9%, 98.5% | the same |
| The club: `clock-wars` | 93.9% | 92.3% |
| The towers: `clock-wars` | 92.5% | 92.1% |
| Stenholt: `quiet`, `bad-night` | 97.9%, 99.2% | the same |
| Stenholt: `clock-wars` | 94.1% | 93.8% |
| `swarm --harsh`, 1,000 nights from 811000000 | 72.8% | 71.9% |

Outputs echoed for 7,212 s in those 1,000 nights before, and 7,211 s after.

## What was left, and why

These arguments have had no independent check.

| What happens | Verdict |
|---|---|
| A delay one way that fits in an overstated `length_m`, from the link's first second, gives a false lock | **Open.** Every stamp is that of a sound cable of the stated length. A bound that covered the length would be 4.9 ns a metre, so no device beyond about 60 m would lock, and the festival's 2 km would be at the edge of `holdover`. The crew could only answer with an `accept-cable` on every link, which accepts the delay too. Doubting a round trip that is shorter than stated would cost every rounded-up length its lock, and miss a delay that fills the slack. |
| Without `surveyed`, `kernel` stamps hide more | **Open,** and of the same kind. The allowance is at most what the node measured of its own kernel, so it hides only as much as the host has become quicker since. It applies in the rig: an installed follower on kernel stamps never locks. |
| Outputs that are marked unlocked sound any distance apart | **The default stays.** Two clocks with no path between them drift, so only silence could keep them in line. Plants on software stamps are always unlocked, and so is any plant 2.5 s after its last grandmaster dies: a default of silence would stop those shows. The brief asks for a mark, which is in the status, an alarm, each block and the library. |
| Joined outputs echo by up to 66 µs for 0.6 s, marked (night 63) | **Open.** Under heavy loss a restarted grandmaster and an acting switch both lead for a second, and neighbours follow different ones. We tried a common course for every clock whose leader has no quorum: 53 µs for 1.0 s. It was undone. Of 45 other seeds of that night, none fails. |
| They echo by 23 µs for a moment (`swarm --replay 340009630`) | **Open.** Two times 34 µs apart meet. One switch slews at full speed a pulse before its neighbour does. The same attempt did not help. |
| `set-clock` steps a clock | **As ordered.** It counts as a restart, which steps it too, and moves no output. Nothing gives the order but the crew. Without it, an hour's error needs 83 days of slewing. |
| A noisy grandmaster takes over late | **The safe answer,** above. A switch or a device leads meanwhile. |
| A takeover takes 9 s under AES67's profile, and over 2 s from two edges | **Not ours to mend.** Other makers' switches wait for three missed Announces at the profile's rate. [ptp4l throughout](../docs/manual/ptp.md#behind-boundary-clocks) is slower on the same plant. A `grace` asks for a stall of that length not to count as a death, so it must delay the election. |
| A delay both ways costs a deep plant its lock early | **Now so in every plant,** since a lock under it can be false. |
| A plant that never had a controller does not lock with a zone off | **Now so with every zone on too,** for the same reason. |
| A takeover costs the lock while a device is off, behind transparent switches or under `kernel` stamps; so does jitter | **The safe answer.** A device that is off looks like one that is locked to the old leader beyond a cut, until its warrant ends. In the other cases the bound really is over 500 ns. Measuring the backup beforehand through transparent switches could shorten that loss, and was not tried. |

## Tried since

These have had no independent check either. A healthy plant that follows the manual must lock, so `holdover` is no answer where the other run is that plant.

**A delay in an overstated length.** Two fixes were built, and neither was kept. The figures are the share of a quiet 10 s for which devices were locked.

| The bound covers the whole round trip | Club | Towers | With 1,000 m declared |
|---|---|---|---|
| never, as now | 90% | 91% | 10 m with 9 µs one way locks, 4.5 µs out |
| always, until it is accepted | 37% | 11% | |
| if that is 5% shorter than declared | 90% | 91% | 9 µs gives `holdover`, but 9.7 µs locks, 4.8 µs out. A sound 900 m has no lock |

So any rule that locks a sound long cable locks some delay. The same holds for the allowance for `kernel` stamps, which was not run.

**An island that goes back wholly to an earlier show** has every file, disk and message of that show's healthy night. Only the other half could yield, by always needing most of the first voters. An added backup would then never lock after the first grandmaster died. That was not built.

**Unlocked outputs.** A rack whose timing is cut while its sound arrives cannot keep both `play` and `align`. `test_an_output_with_sound_but_no_time_*` runs both answers. By default it echoes, marked, and comes back into line. With `mute_when_unlocked` it never echoes, and loses over 10 s of packets that were delivered. The default stays.

**`set-clock`.** A clock that is an hour out cannot both slew and lock again that night. `test_a_clock_that_is_an_hour_out_*` runs both. It slews unless the crew says otherwise. If the order were refused, they would restart the rack, which steps the clock too and costs sound.

**A takeover behind transparent switches** [is mended](bugs/bug-takeover-on-a-segment-cost-the-lock.md) for up to 64 clocks. One from two edges of other makers' switches was not tried.

**Locked clocks 1.64 ms apart, in 10,000 mixed nights,** were those of `--mixed --replay 560001937`. The crew gave `declare-off` on one side of a cut while voters ran on the other. That looks just like voters that are off, which is why it takes an order. The checker's excuse is right, and the swarm now lists such nights apart.
