# Narrowing the checker, and mending its false alarms

Model-labelled. [The thirteenth review](test-review-13.md) has checked these rules.

## The problem

[The twelfth review](test-review-12.md) found allowances that each excused one rare night, and much else with it. Three more nights were put down to the checker without proof.
We took each allowance out, replayed the night that it had been written for, and read what that night really needs.

## Rules that were too wide

The plants are in `tests/blackbox/test_check_narrow_rules.py`. The earlier checker passes those of the first three rows.

| Rule | What its night needs | It now allows |
|---|---|---|
| A mute that is `superseded` at no rack owes no haste, after a lost store and a removal | In 640002287 a retried mute named an output that an apply had taken away. The evidence left that edit out, so the request looked sound | Only a request that names a missing receiver or output. The witness records that, as an `adjust` of no channels |
| A founding excuses a scene's whole switch | In 570000188 the founded show gave a stream another form, and its route began again with no gap | That, the routes in which the founded file differs, and a receiver that the reply names as late |
| Any later edit of a setting is a cause for `superseded` | In 640006400 a restore lifted a pending mute | Only another value, or another tone |
| The swarm's crew has a fourth round | A backlog of applies can need the crew's word twice | In that round it follows only replies that are new since the third |

We first meant to ask that the dropped mute was a retry. The evidence cannot show that: its earlier tries were all `unavailable`, and leave no record.

Three gaps in the tests are closed too. Another show's route, and a blank table's route that sounds, have plants. `ASpareThatWaits…` asserts when its refusal comes. A take is refused if its recorder has never been on.

## Whose fault

| Night | We had guessed | It was | Fix |
|---|---|---|---|
| 640004289 | The witness | **The product.** A box that left its place ended a route at the first stamp that its absent first source awaited. Its backup had already handed over 4 ms beyond that, which did sound | The route ends after what either source has handed over |
| 640005387 | The checker | **The product.** A change of latency reached back 61 ms, so the old route's notices of gaps lapsed. The new route waited for the next sweep to give its own, and the power went first | A route that begins in the past notices its gaps at once |
| 1700300049 | The checker | The checker. It moved a sender's whole run of captured packets by the renumbering at the run's end, 2 s after the packets in question | Each part of a run is placed by the counts of its own time |
| 730000136 | The swarm | The swarm. Its crew removed the last voter | It leaves one |

The fix for 1700300049 also mended 900008991 and 1404400239. In each, the checker had asked for the packet just before a restarted sender's first.
With the narrowed rules, 400 fresh nights of `--mixed --outputs --restores --armed` from 810000000 had no wrong one, and two late ones that those rules do not touch.

For 640005387 the other option was to date the 11 ms before a power cut from the route's start. That would have eased the promise, where one line of the product keeps it.

## False alarms

Each has a test that passes the honest night, and catches its nearest dishonest one, but for the promise check's two.

| Judge | False alarm | It now asks |
|---|---|---|
| `corvane check` | No lock in a split of a stored show with added voters | For most of the first voters too. The test forges the `added-voter` records, since this build adds no voter |
| `corvane check` | Silence on an old disk that has a reset's settings, and a table from before it (8900365) | Nothing of the streams whose ids that table has wrong, until the rack has caught up |
| `corvane check` | "Its time had not come", for a cue that had fired, when a lost store took its retry after show time went back an hour | Whether the rack's show time had reached the sample since the first try |
| The outside audit | `sim club 5`: the last 3 packets before a power cut, after a keeper had silenced the rack | The cause of the last reported gap goes on to the power cut, and is judged as before |
| The promise check | A withdrawal that is "superseded by nothing" | That some device had reached the armed change's sample by the answer. No night has met this since |
| `half_a_request` | A scene's save ended `superseded` | That it did so only at a rack which missed the first try and was patched meanwhile, and that just those lack the scene. In three runs it ended once `acknowledged`, and twice `superseded` |

The third was found while we looked for another: a rack blamed for a removal that followed an armed recall, with show time going back between them.
We drew 3,600 small nights of that shape, with lost stores, old disks, cuts and a second jump. Six had the third false alarm, and none had the one that we sought, so it stays a known issue.

Some of those nights show a cost in time. For over 1.5 s after the racks return on an earlier time, a controller that stayed up can still choose a scene's sample by the old one. The racks switch at once, and the reply names them as late.
