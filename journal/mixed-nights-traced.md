# The failures of ten thousand mixed nights, traced

These are the nights of [mixed-nights.md](mixed-nights.md) that broke `play`, `gaps` or `ack`, as they ran at `91d422ea`. A seed of five digits or fewer is after 560000000.
We printed the rack's table and the checker's model side by side at each step, and looked where they parted. The causes are model-labelled.

## The product's, mended

| Seeds | Cause |
|---|---|
| 5721, 8624 | [A stereo route was half on its backup](bugs/bug-stereo-route-was-half-on-its-backup.md) |
| 3964, 4246, 5605 | [A removed output lost its last mute or gain](bugs/bug-removed-output-lost-its-last-mute.md) |
| 2114, 6122, 6455, 8084, 9057, 4410 | [A switch did not wait for a new backup, or missed a revert's sample](bugs/bug-switch-did-not-wait-for-a-new-backup.md) |
| 362, 1478, 6221, 8978, 6617, 8281, 9788, 550005989, 6100200 | [Short silences went unreported](bugs/bug-four-silences-went-unreported.md). We had wrongly blamed the checker for 6100200 |
| 4287 | [A packet in flight cost the wait of 675 ms](bugs/bug-packet-in-flight-cost-the-wait-of-675-ms.md) |

## The checker's, mended

| Seeds | Cause |
|---|---|
| 4415, 6080, 6394, 7133, 7618, 9942, 553000517 | One flag said that a version had given way somewhere, and every `keep` sets it. The model then left outputs that a recall had cleared. The rack now says at which outputs |
| 1345 | A change for a given time fired just after an apply, and so came later. The model went by when it was asked for |
| 7934, 550006440, 553000713 | Two stores took one request within 20 ms, and read its names differently. The model now takes the try that was answered |
| 550004416 | A store with no show read names by its file, and another store led for a moment before that was founded |
| 6215, 7299, 7615, 553000088 | One version gave a box another uid in the same place. It then rightly had no table and no receipts |
| 702, 5484 | A retry's outcome left out a rack that had taken it, and the model dropped its settings |
| 1978, 2360, 2473, 6398 | A rack and its first source were frozen. A delayed route played the backup's backlog at the thaw, and could not have failed over sooner |
| 28 | A cue removed the middle of a route, and the claim still had it |
| 4384, 4461, 6172, 6266, 8211, 8876 | An apply that did not wait for a rack was judged by that rack's table seconds after its answer |
| 6403, 553000492 | A request named no delay, and a version changed the output's own before the route began |
| 550004244 | An apply's removal reached one network and then the other |

## Open

| Seeds | Cause |
|---|---|
| 8978 | 37 ms are left. The rack said `provisional-time` 190 ms before it had a sample clock |
| 124 | A blank rack waited its second for a controller that led, and did not call it for 1.1 s. The gap was reported. Why it did not is not traced |
| 8600380, 553000199 | After lost stores, the checker holds a rack to an acknowledged apply that no controller has fetched yet. Whose fault is not settled |
| 553000133 | A box took the version that ended a fork, and then neither attached nor locked, so it kept its route. Not traced further |
| 8900365 | An older disk has a version's settings, and the table from before it. A reported gap |
| 551001441, 900006280, 900008991 | Reported gaps as a time was first had or renumbered. Not traced further |

## Fresh nights

`--mixed` from 570000000, with the first mends of the checker and none of the product: 10 of 900 failed. The machine had no room for ten thousand.

| Seeds | Cause |
|---|---|
| 570000148, 570000738 | The new backup, above |
| 570000233 | A rack saved a scene, and the save was then refused. A recall played it |
| 570000292 | A rack with an empty disk was muted by a request that two stores had taken, probably by the second store's early mute |
| 570000062 | Jitter reordered a stalled desk's backlog, which passed for a loss. The route failed over needlessly, and lost no sound |
| 570000086 | A rack that had missed a change of latency began 7 ms before the change back, and did not mark those samples |
| 570000188 | A change of latency reached back 31 ms, and the power went 2 ms later, before the new route had noticed its gaps |
| 570000243, 570000676, 570000594 | Two pending requests and a late failover. Not traced |

Other batches found more routes that nobody asked for. In 611000238 a rack's mailbox stood still for 6 s, and the version that removed its route waited in it.
In 611000211 a box with only a file was not given the show. Neither is traced further, nor is 541000303.
560007133 now fails later in its night, by a route that played 100 ms past an apply's answer. That is not traced.

With all these mends, a batch from 570002000 was stopped after about 470 nights. Five failed, and none is traced: 570002023 and 570002276 (a latency), 570002170 (a late start),
570002244 (a box with a foreign disk went on playing its file) and 570002460. The second and third fail at `91d422ea` too.

## The list of seeds

seeds.txt has 59 nights that still fail. These left it because their causes were mended: 6100200, 553000492, 553000517, 901000728, 903000042 and 550001632.
550000072 passes, though its cause is mended only at the boxes. 580001437, 580002022, 580002162 and 570002460 change a final outcome, and 580000871 seems to lose a rack's part of a scene. [Those were traced later](changed-outcomes-traced.md).

## Two thousand more

`--mixed` from 581000000, with the code of `18fb1ddc`, each run once: 17 failed. None is traced, or in seeds.txt.

| Seed | First complaint |
|---|---|
| 581000169 | play: amp-5 output 2 (main) ran a route that nobody asked for, or that had been taken away |
| 581000379 | ack: all was healed, but a request was still pending |
| 581000488 | election: gm-1 had not taken over, 2.00 s after the grandmaster failed |
| 581000699 | ack: all was healed, but a request was still pending |
| 581000709 | keep: controller has other labels than request 72 should have left |
| 581000736 | ack: all was healed, but a request was still pending |
| 581001146 | ack: all was healed, but a request was still pending |
| 581001199 | ack: all was healed, but a request was still pending |
| 581001276 | gaps: a-box-259691 output 1 (mix-a) fell silent with no route to report the gap |
| 581001426 | status: amp-2 said locked 3.39 s after losing every source |
| 581001509 | play: new-box-156316 output 1 (mix-b) 755 packets owed, but the route was not running |
| 581001534 | play: amp-4 output 1 (mix-a) ran a route that nobody asked for, or that had been taken away |
| 581001599 | play: amp-4 output 1 (spare) 192 packets owed, but the route was not running |
| 581001812 | ack: all was healed, but a request was still pending |
| 581001892 | ack: all was healed, but a request was still pending |
| 581001922 | ack: all was healed, but a request was still pending |
| 581001942 | election: gm-2 had not taken over, 2.00 s after the grandmaster failed |

## After they were traced

Most of those nights have since been traced: [outcomes](changed-outcomes-traced.md), [sound](wrong-sound-nights.md), [clocks](clock-nights.md) and [pending requests](pending-nights.md).
seeds.txt now has 54 that fail, the fresh ones included.

These pass only because the fixes changed their timing. **Their causes are not mended,** and some have no expected failure left:
541000038, 541000047, 553000713, 570000243, 580000450, 581000169, 581000699, 581000736, 581001509, 581001892 and 880100029. 793100029 and 793100099 pass too, and were never traced.

At `f0fd42ac`, 7 of 1,000 `--mixed` nights from 582000000 failed. The five that we replayed at `e5dcdfcc` fail there too.
