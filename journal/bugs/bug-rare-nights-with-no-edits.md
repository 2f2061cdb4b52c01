# The rare nights with no edits of the show, traced

Each was read from its evidence at `c984229`, and frozen as a show and a scenario. The open ones are folders of `tests/bugs/rare-nights-lose-sound-or-lock`. None has wrong sound or a false lock.

## Mended

| Night | Cause | Fix | Test, in `TheSwarmFound` |
|---|---|---|---|
| 1300100158: an echo of 1 ms | An output began in the old place 6 ms after its sender was renumbered. It counted its 400 ms from then, and so left after its neighbour had moved. | It counts from the renumbering. | `AnOutputThatBeginsInTheOldPlaceLeavesItWithTheOthers` |
| 1401400253: an echo of 57 µs | Two times under 0.5 ms apart met. A node with a first, poor estimate of the new one took a course that still led to the old, for one pulse. Only times over 0.5 ms apart had been guarded. | A course is judged by where it ends, at any distance. | `ACourseOfANearFormerTimeDoesNotDrawANodeBack` |

In 400 fresh nights with `--meet blackout`, none failed before or after, and outputs echoed for 386 s and 387 s in all. Both causes are rare.

The new control plane mended 1404300018, 1501100452 and 1500400129, where a silence under a wide add was not reported.

61230008 breaks no promise. Its clocks were still slewing from another time as the night ended, and said so.

## Mended at a second reading

These were read from a trace of every clock's decisions. Five of the seven had been put down to a limit, and had a cause of ours.

| Night | Cause | Fix | Test, in `TheSwarmFound` |
|---|---|---|---|
| 1300101643: an echo of 47 µs | An amplifier lost its path while it had only a guess of the confirmed time, and dropped that. It then followed a provisional leader that had given way 0.2 s before, whose last pulse was still going round. | It goes back only for a pulse that was sent since. | `TheLastPulsesOfAProvisionalLeaderDrawNobodyBack` |
| 31410160, 77400233: no election in 2 s | A grandmaster relieved an acting leader with a course from its own memory, whose last quorum was old. So it lost to that leader at once, and tried again, over 20 times a second. | It takes over that leader's last quorum, as it does from a failing one. | `AGrandmasterWithAnOldCourseKeepsTheLeadThatItTakesFromASwitch` |
| 1500400237, 1502400257: a gap at a start | The wait before playing by a provisional time was exactly six pulses, so chance ended it at the sixth or the seventh. The sender began, the receiver did not, and that pulse brought the confirmed time. | A timer ends the wait after five and a half pulses. | `NeighboursThatHeardAProvisionalTimeTogetherBeginTogether` |
| 1301200202: holdover under an even delay | Chance had loosened the link's filter to 36 ppb just as the delay came. | [The suspicion of heat is dismissed](bug-heat-hides-a-turning-delay.md#a-second-reading). | `ADelayBothWaysThatMeetsAServoWhichChanceHasLoosenedCostsNoLock` |
| 99501056: an echo of 36 µs, seen only after the first three fixes | A node began on the common course while its neighbour was still slewing there from an earlier one. | A node that waits follows the courses too, in silence. | `ANodeBeginsWithNeighboursThatAreSlewingToANewCourse` |

61230060, 99210173 and 31420662 pass now too, but no fix was traced to them, so they stay listed. The same fresh seeds, before and after all the fixes:

| Swarm | Nights | Failed before | After |
|---|---|---|---|
| `--meet blackout --first 1700100001` | 300 | 0 | 0 |
| `--harsh --first 1700200001` | 150 | 0 | 1 |
| `--stock --voters --sick-leaders --first 1700300001` | 200 | 2 | those 2, and 1 |

The harsh one, 1700200140, is a marked echo of 34 µs. Its first 8 s break `align` on 7 seeds of 80 both before and after. The other, 1700300049, was a false alarm, and [is mended](../narrowing-the-checker.md).

## Open

| Nights | Cause |
|---|---|
| 6100200: `gaps`, the checker's fault | The route begins 2 ms after its rack first has a time, and reports all its silence. That time is 0.23 s ahead, which probably misleads the checker. |
| 31410281, 99210063, 99501056: a reported gap at a start | [The wait of 675 ms](bug-rare-nights-of-a-stock-election.md). In the first two, one end was renumbered 11 and 304 ms before the other first had a time. |
| 1404400239, 1503100421: one packet, reported | In the first the packet began 0.5 ms before its sender had any time, and the checker [no longer asks for it](../narrowing-the-checker.md). In the second it probably came 3 ms before the display had any. |
| 32, and now 63, which is 1700200140's first 8 s with that seed: an echo of 57 µs, marked | Each host loses a third of its frames on one network, and a grandmaster behind jitter leads with a poor time. The nodes that still have a good time from before follow nobody, and the rest follow the poor one. It breaks `align` on about one seed in 15. |
| 1300100108: holdover for 3 s | No controller has been heard and a switch is off, so the plant locks only while it hears a host of that switch. The lock comes and goes while that host's cables lose a quarter of their messages. |

The nights with a slow election are now [a limit](../look-alikes.md). [Two others](bug-two-false-holdovers.md) are mended. So is 20620190, where the checker asked for a report from a rack that was frozen until its power cut.

## Pairs of nights that look alike

| Bug | The node sees | Night A | Night B | It answers |
|---|---|---|---|---|
| The wait of 675 ms | a sender that was just renumbered | no other output had begun: 1500400237 owes sound | another sounds in the old place: 44000249 echoes if this one begins | silence |
| `even-delay-costs-the-lock-early` | an offset that strays under a steady delay, until the bound is full | oscillators wander: the case owes a lock | the delay [passes to one direction](bug-opposite-delays-pass-as-wander.md), and a lock is false | `holdover` |
| `stock-election-is-slow` | only a guess of show time, from noisy stamps | the noise ends soon, and it could have led in 2 s | the noise lasts, and to lead [parts the outputs](bug-guessing-grandmaster-parts-outputs.md) by 160 µs | it leaves a switch in the lead |

Each answer is the safe one in both nights, and breaks a promise of speed in A. No answer keeps every promise in both.

## The pairs and the changed tests, checked

The verdicts are model-labelled, by a reader who wrote none of that work.

| Claim | Verdict |
|---|---|
| The wait of 675 ms | The pair holds for a receiver, but its night A was ours to mend. The three nights that are left were not traced again. |
| `even-delay-costs-the-lock-early` | It holds. In four failing nights the first device to lose its lock had strayed 55 to 386 ns on its path, 15 to 23 s after the ramp, with most of its bound in use. A passage strays alike. Letting the mean of two paths count more often left 26 nights of 30 broken, as before, and was not kept. With the fixes here it is 25. |
| `stock-election-is-slow` | It holds in the seven nights that are left. When the 2 s are up, the grandmaster knows the rate only to between 2 and 19 ppm. Two nights were filed there wrongly. |
| The checker excuses an output that is too late to move | Too lax. It passed a build whose outputs fell silent after 0.4 s with their sender still on the old time. It now excuses only a lateness that 200 ppm of drift can give, and only after 1.1 s. In 600 fresh nights that raised no false alarm. |
| A loose or changed rate doubts the whole delay | It broke `status` in [1 night of 20 on one network](bug-heat-hides-a-turning-delay.md#a-second-reading). Mended. |
| The PI servo's tests, run on the Kalman filter | As strict, for the servo that is left. |
| Two wall-clock cases of IGMP leaves, replaced by tests of the mechanism | Not checked. Nothing times the race itself any more. |
