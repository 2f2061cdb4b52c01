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
