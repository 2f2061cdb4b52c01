# Promise check 11

Model-labelled. An independent record of clients and sound on real processes, under load and faults. "Held" means that at least one clause was tried.
Its own judges reach 174 of the 252 promises, 73 of them under load. The rest go by the project's own judges and tests. systemd was a stand-in.

| Code | Held | Broken, known | Broken, new | Not reached |
|---|---|---|---|---|
| `e5dcdfcc` | 217 | 27 | 7, which are in [the verdicts](verdicts.md) | D79 |
| `0833d247`, on a busy host | 222 | 26 | D90 | D47, D75 and D79 |

In the first run D55 and D56 were printed as broken, and are counted as held, since the alarms matched real gaps.

In the second, the promise check's `venue mixed` night found `gaps` called held though a node had been killed. That was seen once, and is not traced.
