# Test review 14

Model-labelled, by a reader who wrote none of it. It covers the checker's changes for [the last wrong nights](last-wrong-nights.md), and every test that was changed or removed from `0f344d77` to `400ecec1`.
**Four allowances were wider than their reasons, and are narrowed.** Each has a planted fault.
Nobody else has read the three narrowings of this review. The evidence of 750002714, 760000695, 760001934, 760003078 and 765000814 still passes under them. No fresh sweep has tried them.

## The checker

| It now allows | Judged | Why |
|---|---|---|
| A box that starts again as another node plays out what it holds | **Too wide** | Every rack with no table was allowed its latency and delay, up to 6 s, at a power-up too. On the wall clock no other rule of `keep` stood behind that, though `play` objects to our plant too. It now needs an earlier table in the same life |
| A founding while the crew waits for a keep or a reset | **Too wide** | The wait had no end, so a late copy excused any founding since the crew first asked. It now ends with the crew's answer |
| A setting is owed only where every try named it | **Too wide** | Any later try counted: a refused one with another body, or one that came after the rack had taken the request. An acknowledged mute that never acted then passed. A later try now counts only if it was not refused, and the rack took the request after it |
| Outside the sim, no packet of a feed's stream is owed | **Too wide** | That included packets which its device had sent. Its author narrowed it, in `b26d921b` |
| An early mute after both copies were lost | Sound | It allows only silence, that the crew asked for, until the table takes that request again. It has no bound in time, but L20 promises nothing there |
| A version waits behind a pending request | Sound | Only while no route, source, delay or identity differs, so the sound is held to the same model |
| A box that starts again is silent for its last latency, and waits for its table | Sound | The same limits as for leaving the show and for a power-up |
| The labels of a restore's last try | As strict | It is still an exact comparison |
| A level rises late behind a route that never began | Sound | Only quieter, only as show time comes, and by that route's delay |
| A reset does not wait for a rack that is named as off | Sound, but **the manual was changed to fit** | The product does so on purpose, and the rack must be both named and out of touch. It weakens D43, so it is now the limit NL30. Its test had only the planted half, and now has the honest one |
| A rack that a `superseded` outcome omits may have taken the setting | Sound | It is wider than its comment, since the rack need not have left the show. But L28 allows it, and the setting must be one that was asked of that rack |
| `late-for-scene` | Stricter | |
| Owed packets of a real show | New | A fault excuses only its own machines' ends, and a crash excuses nothing before the next start |

The evidence now leaves out a clock reading that comes too late to be dated. A real step still shows between the readings on each side, but over a longer time.

## Tests

| Test | Judged |
|---|---|
| `NoTurnOfAnApplyKeepsMutesWaiting…` | **It counts less than the disabled test did**, rightly: the promise is of the mute, and not of the turn. But it and `MutesPastLongWork` bring their own runner, so they would pass if the controller had none, and nothing times a real mute beside an apply. [The promise check](promise-check-14.md) showed that real mutes do pass long work |
| `ADiskThatFillsBetweenARouteAndItsReceipt…` | As strict. The silent stream brings back the second write, and the limit is still 2 s |
| `EachDevicesLanesHaveTwoDifferentCores` | As strict |
| `DISABLED_ASenderThatClaimsShowTimeAndDriftsPlaysOn`, removed | An open bug became a limit. Such a direct route still falls silent, and limits.md says so |
| Five `wrong` nights left `seeds.txt` | They pass by the changes above, or by mends of the evidence. Each cause has a small test |
| `NarrowStenholtTakesUnder30Percent…` | Stricter |
| Allocations are not counted under ThreadSanitizer | Other builds count them as before |
| The rest | Accessors, signatures and namespaces. No assertion was lost |
