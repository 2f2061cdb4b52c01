# The tenth review of tests

Model-labelled, by a reader who wrote none of the changes. It covers `tests` and `lab` from e5dcdfcc to 05a0f708, one older rule, and the two narrowings of [the ninth](test-review-9.md).
A verdict is by reading unless it says what ran. Its own plants and three narrowings have had no second reader.

## The checker's laxer rules

The new plants are in test_check_locks.py, test_check_retries.py and test_check_mixed_nights.py.

| Rule | Verdict |
|---|---|
| A lock may rest for 750 ms on a kept pulse | **Was too wide, and is narrowed.** Any node could keep one. A false lock behind transparent switches was caught at e5dcdfcc, and no longer was. Now only a boundary clock passes a pulse on. 581001426 and 9000749 still pass. |
| A retry that made the version is the last apply of a latency | **Was too wide, and is narrowed.** A retry with no sample hid the acknowledged sample of the first try. A change 100 ms early was caught at e5dcdfcc, and no longer was. Otherwise the rule is stricter. 570002276 still passes. |
| A leader reads names by its own side of a fork | **Was too wide, and is narrowed.** It took the side of whichever controller had last begun a version, so another's fork excused a wrong name. Now it is that of the controller that took the request. 8300427 still passes. Still wide: any version that is first led after the acknowledged one counts, whoever leads it. |
| A retry whose outcome lists no racks owes settings only at those of its earlier tries | Right. Planted and caught: a mute that is missing at one of those. |
| Such an outcome is not owed at a rack that an earlier, equal one left out; a later try owes a version no labels | Right. Their author's plants ran. |
| An apply ends only the dropped source under a waiting swap | Right, and its author's plant ran. **Slightly wide:** where the model allows either source on one output, the dropped one stays allowed too. Not planted, and not narrowed. |
| The ninth review's: a retry's racks; a failover that ends with the night | Both are right, and their plants ran. The second is still as wide as that review says. |

## The sim's crew, and existing tests

No seed or limit was eased, and the swarm draws as before.

| Change | Verdict |
|---|---|
| The crew no longer takes a removed rack for reached when another has its name | Right. It still names only boxes that have no power, and only when advised. |
| Four cases of tests/bugs became plain tests | Three are stricter. The late takeover keeps its faults and 20 seeds, but ends 3 s after the leader, not 10 s, and asserts only the election's time. |
| A spare's mute is awaited, where an expected failure slept for 3 s | Right, and as its neighbours do. The case with no restart thereby has 20 s too. |
| The narrower NMOS stream beyond a crew's patch | It is an expected failure again, as strict as at e5dcdfcc. |
| test_takes.py, test_store.py, test_deploy.py and the shared set-ups | As strict or stricter. |

## The host's load

**One test depended on it, and is mended:** `test_the_consoles_mute_is_saved_though_another_rack_was_unmuted_meanwhile`. It failed once we held an answer back until the last press.
The unmute was then sent last, and the page told nothing more of the pending mute. The test now awaits the unmute's answer, and its assertions are unchanged.

30 new or changed tests on real processes ran three times, at a load of about 100 on 32 cores, with no wrong answer. One of them, the revert in test_alsa.py, ran only once, as our build had lacked its model card.
Six later ones ran once. The camera's pipeline gave the right answer five times while it was stopped at random for up to 0.8 s.
On a very slow host the freezes of test_osc_pauses.py can end before the mute is sent. Those tests then pass, and show nothing.

## What else ran, and what did not

With the narrowed checker: every test_check*.py and test_backup_source.py but for two tests on the fake clock, the checker's unit tests, and 101 plant tests of forks, latency and the swarm's finds.
150 `--mixed` nights from 911000000 pass. So do 79 of 80 from 910000000 with `--edits --stores --names --copies --forks --two-stores --own-latencies`.
910000023 breaks `play` with a foreign route that nobody asked for, before the narrowings too. It is not traced.

Under half of seeds.txt was replayed, and each night that failed had the same complaint before. The product's changes, and most new C++ tests, were not read.
