# The eleventh review of tests

Model-labelled, by a reader who wrote none of the changes. It covers `tests`, `lab/checker`, the promises and the changelog, from a2dd138d through the work that took the guesses out and mended the cards and peers.
A verdict is by reading unless it says what ran. Its own three narrowings and its one change to the product have had no second reader.

## What hid a wrong answer

| Change | What ran | Outcome |
|---|---|---|
| A rack that missed the version with its own latency may have the show's | The show went from 4 to 6 ms, and the same apply gave an unheard rack its own 4 ms. No box was named as off. The apply was acknowledged, and the rack played at 6 ms for 2.9 s, unmarked. The checker passed it | **The product was wrong, and is mended.** A device that gains a latency of its own must be heard. The allowance now needs `--switched-off`. A first fix asked this only when the show's latency changed in the same apply, and two applies got round it |
| A restore's mute may outlast its lifting by a tail, at the old gain | Each setting was excused by itself. A forged rack that unmuted at 0 dB for 24 ms, where its table said -20 dB, passed | **Narrowed and planted.** The old gain is excused only while the output is muted |
| Sound with no table breaks `keep`, and a blank table's route is only late | The first allowed 110 ms in each record, and a forged packet passed. The second never asked whether the route had sounded, so up to 250 ms of it would have been sorted as late | **Narrowed.** A life's first sample is judged exactly, and is planted. A route is late only if it made no sound, which has no plant |
| `RandomCardFaults` ended the heat with the last fault, after 4 seeds of 100 had failed | That also took the heat out of the recovery, where a false bound is likeliest | **A second test keeps the heat on.** It demands true bounds throughout, and a lock at every node between 8 and 10 s. Both now hold a lock to 500 ns. All 100 seeds pass each |

One plant had gone stale: a leader's first apply now waits for every keeper, so the apply that should miss a patch saw it. Its racks are no longer keepers, and it asserts what it did.

With the narrowings, 80 nights from 992000000 ran with `--edits --stores --latency --own-latencies --outputs --restores`. One failed, as it does without them.
In 992000011 the checker wants a mute 358 ms early, at a rack that its evidence shows to be silent until the mute is set. It is probably a false alarm, and is not mended here.

## Wrong and late nights

Whatever is not marked counts as wrong, and so does every violation of `gaps` or of the evidence. Each mark was read.

| Late | Verdict |
|---|---|
| A slow election, two leaders, no lock, a lost lock | Right. A false lock breaks `time` or `status` apart from these |
| A first route that began late, with its `ack` or `keep` | Right. A rack that has lost the route reports no wait, which breaks `gaps` |
| A missed scene whose reply says so; a request that stays pending | Right |
| An echo in which one output is marked | As before. It is audible, so read a `late align` night before calling it harmless |

## The checker's other laxer rules

| Rule | Verdict |
|---|---|
| An apply that was never acknowledged may leave an edit that its lost store had not seen | Right, and its plant ran |
| Forks, two times, frozen witnesses, a box's last latency, a rack that is added again | Right. Their author's plants ran. Two have none: a founding during a scene's wait, and another show's route |
| A controller that stands by is out of reach | Right, since `judge_takeovers` forbids needless waiting |
| Silence is excused while a keeper may know better | Right. It does not ask whether one was in reach, which can hide only reported silence |
| A restore's unmute is not judged as it is acknowledged | Right enough: the table still judges it, and that plant ran. Nothing in the swarm checks that the mute precedes the apply |
| A mute that is `superseded` at no rack owes no haste, after a lost store and a removal | **Slightly wide:** it does not ask that it was a retry, or which device was removed. Not narrowed |
| A lock is owed only with most of the deciding voters | Right for over 16. It takes them in the order of their names, which is not so of added voters, and no test has it judge such a show |

## Existing tests

| Change | Verdict |
|---|---|
| A late copy is `unavailable`, and the fixtures send tickets | Right. The sound and the final outcome are asserted as before |
| Takeovers get a command; added voters are refused; a blank rack is silent; a missed swap is silent; a restore needs its client | Right: each old test demanded the guess. Where a fault moved, it gives the rack a table first |
| The three tests of clock settings in a wrong file | They no longer judge sound across the clock's restart, since that rack is silent. They judge its gaps |
| NMOS activations are no longer armed early, and three passing tests went with three failing ones | It follows from the end of the automatic takeover, but a commanded one now loses narrow activations too. D63 says so now |
| Two seeds of two stores, and 41700020 | The commands make them other nights, so they may no longer show what they are named for |
| A Sync's signature became a nonce of 30 bits | Weaker, and stated. The new tests are stricter about all else. D72 now has the order of upgrade |
| Two inputs of the new `drift_watch_test.cpp` were eased | Right: the first lost packets from its start, and the second passed the alarm's bound, which was made tighter |
| A WAV's unread part; card inputs; a change of `grandmaster`; `if_version` with a time; `late`; `what-if`; limits that cannot be told apart | Right |

## Known issues, upgrades and formats

Each row that left the known issues has a passing test, or is in docs/limits.md, but for the NMOS plans, which are in docs/nmos.md. No upgrade step was found missing.
The keepers' record and a half-done sheet have samples. The new fields of tables, receipts and shows have none, and there is no sample of an a2dd138d plant with added voters: the tests build that show by hand.
