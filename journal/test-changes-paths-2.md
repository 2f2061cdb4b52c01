# A review of the tests and checker rules that changed with the fixes for delays

| Change | Verdict |
|---|---|
| 1954a1e: a watched delay both ways is sound for 25 s | Laxer, and needed: [the proof](bugs/bug-T10-delay-changes-direction.md) holds. Within that time a lock is still demanded: one amplifier's flicker at 10 s broke `status`. |
| 1954a1e: an acceptance excuses only the delay of its time | Stricter. Read, not run against a planted violation. |
| e6577a2: three tests lock only after `accept-cable` | Each old test demanded a lock on the stamps of a false one. Kept. A new test holds the lock for good where only one leg is delayed. |
| 1a99d85: the alarm's night has 50 ms of delay, not 10 | As strict. With 10 ms the output falls silent, which has its own test. |
| dd7ad31: PI need no longer be over 200 ns out in heat | Stricter: it must now be under 200 ns, and stay locked. |
| 9ac9c68: an order to take over may lapse | **It passed without the fix.** It now has 16 seeds, and fails if the backup leads and gives way again, which it does on two of them without the fix. |

## Time locked

The share of their waking time for which devices were locked, on the same seeds, before and after these fixes, but for the last two changes to the margins:

| Nights | Before | After |
|---|---|---|
| `swarm --first 5520001 --seeds 200` | 77.8% | 77.6% |
| `swarm --harsh --first 5530001 --seeds 150` | 79.6% | 79.5% |

No promise broke and no bound fell short in either. Those nights have no unstated cables, and few delays that outlast 25 s.
