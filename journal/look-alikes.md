# Runs that look alike

**Problem.** Nine known issues had no fix, because a node sees the same in two situations that ask for different answers.
The rule is to give the answer that is safe in both. Where that answer breaks a promise, or already is what the node gives, the issue is a [limit](../docs/limits.md).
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

Model-labelled, by a reader who wrote none of that work. Two of the six arguments do not hold, and those are [open bugs](../docs/known-issues.md) again.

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
