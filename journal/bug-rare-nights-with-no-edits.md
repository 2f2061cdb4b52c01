# The rare nights with no edits of the show, traced

Each was read from its evidence at `c984229`, and frozen as a show and a scenario. The open ones are folders of `tests/bugs/rare-nights-lose-sound-or-lock`. None has wrong sound or a false lock.

## Mended

| Night | Cause | Fix | Test, in `TheSwarmFound` |
|---|---|---|---|
| 1300100158: an echo of 1 ms | An output began in the old place 6 ms after its sender was renumbered. It counted its 400 ms from then, and so left after its neighbour had moved. | It counts from the renumbering. | `AnOutputThatBeginsInTheOldPlaceLeavesItWithTheOthers` |
| 1401400253: an echo of 57 µs | Two times under 0.5 ms apart met. A node with a first, poor estimate of the new one took a course that still led to the old, for one pulse. Only times over 0.5 ms apart had been guarded. | A course is judged by where it ends, at any distance. | `ACourseOfANearFormerTimeDoesNotDrawANodeBack` |

In 400 fresh nights with `--meet blackout`, none failed before or after, and outputs echoed for 386 s and 387 s in all. Both causes are rare.

61230008 breaks no promise. Its clocks were still slewing from another time as the night ended, and said so.

## Open

| Nights | Cause |
|---|---|
| 1300101643: an echo of 47 µs for 0.4 s, marked | After a blackout all three grandmasters' cables flap. One amplifier goes back to a provisional time for 60 ms and its neighbour does not. Both then slew at full speed, 47 µs apart, until they arrive. The one ahead could wait for the other, which would cut the echo to 0.1 s but not prevent it. |
| 1404300018, 1501100452, 1500400129: a silence is not reported | A wide add waits for a dead sender, and after a restart or a new table no route runs on the output under it. |
| 20620190, 77100112: `gaps`, the checker's fault | In the first the amplifier is frozen from its wait until its power cut, and has no turn in which to report. The second is [misjudged](bug-rare-nights-that-the-checker-misjudges.md). |
| 1500400237, 1502400257, 31410281, 99210063, 99210173, 99501056, and probably 61230060: a reported gap at a start | [The wait of 675 ms](bug-rare-nights-of-a-stock-election.md). In the first two the sender is renumbered 2 ms after its first time. |
| 1404400239, 1503100421: one packet, reported | Each is at the very start of a sender's or a display's time. Not traced further. |
| 1300100108: holdover for 3 s | No controller has been heard, a device is off, and the backup's cables lose a quarter of their messages. Probably the rule that such a plant must hear every switch. |
| 1301200202: holdover under an even delay | Probably `even-delay-costs-the-lock-early`. |
| 77400233, 31410160, 99501186, 61230064, 61230098, 31420662 | [A stock election](bug-rare-nights-of-a-stock-election.md) is slow, or its handover passes through holdover. Not traced further. |

## Pairs of nights that look alike

| Bug | The node sees | Night A | Night B | It answers |
|---|---|---|---|---|
| The wait of 675 ms | a sender that was just renumbered | no other output had begun: 1500400237 owes sound | another sounds in the old place: 44000249 echoes if this one begins | silence |
| `even-delay-costs-the-lock-early` | an offset that strays under a steady delay, until the bound is full | oscillators wander: the case owes a lock | the delay [passes to one direction](bug-opposite-delays-pass-as-wander.md), and a lock is false | `holdover` |
| `stock-election-is-slow` | only a guess of show time, from noisy stamps | the noise ends soon, and it could have led in 2 s | the noise lasts, and to lead [parts the outputs](bug-guessing-grandmaster-parts-outputs.md) by 160 µs | it leaves a switch in the lead |

Each answer is the safe one in both nights, and breaks a promise of speed in A. No answer keeps every promise in both.
