# Why random nights with a stock election still fail (open)

**Seen.** 13 of 600 nights with `--stock --voters --sick-leaders --first 41000001` break a promise. None has a false lock, and no bound is exceeded.

**Found by.** The swarm. These and the listed seeds were read from their evidence.

| Cause | Nights | Why it is left |
|---|---|---|
| The only grandmaster in reach has bad stamps or noisy cables of its own, so its copy of show time stays a guess, and it does not lead within 2 s. In one more night the noise is the last leaders'. | 11 of the 13, 99501056 and 99501186 | It is [`stock-election-is-slow`](bug-stock-election-is-slow.md). Letting it lead put outputs apart. |
| One end of a route is renumbered, as a noisy leader's time is learnt better, and the other end first has show time just afterwards. The silent output waits out its 675 ms. The ends have been joined for over 2 s, so `play` is owed. | 41000196, 99210063, 99210173, 99501056 and 31410281 | See below. |
| A grandmaster leads 2.006 s after its cables come back. | 41000116 | Not traced further. |
| An amplifier freezes while its route waits for a first packet, and loses power before it thaws. | 20620190 | It has no turn in which to report. The checker excuses that wait before a power cut, but not before a freeze that ends in one. It was not eased. |
| A handover in a deep plant, with some devices cut off, passes through holdover. | 31420662 | It is [a limit](../../docs/design/timing.md#limits) of any takeover there. |

**The wait of 675 ms.** A silent output cannot know whether outputs on other devices are still sounding in the old place. We tried letting a renumbered receiver begin at once if it had not heard the stream before.
That mended only 99210063 of the five. It also broke `align` in one of 300 nights with `--meet blackout` (44000249, which passes without it), so it was not kept. Silence is better than an echo.

Three seeds of that list have been mended: [77120008](bug-late-pledge-outlasts-a-handover.md), [99210107](bug-frozen-route-hides-its-wait.md) and [77100140](bug-first-night-stays-in-holdover.md).

**Test.** `tests/bugs/rare-nights-lose-sound-or-lock`.
