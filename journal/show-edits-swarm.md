# The swarm's failures in a show that changes

**The problem.** `swarm --edits --keys` failed about 24 nights in 7,400, and none had been traced. All 28 known seeds were
replayed at `1477d47`, and each was laid out as one receiver's timeline of requests, power cuts, tables and routes. They
had about twenty causes, and more than half were the product's. The tests are in
[show_edits_test.cpp](../tests/plant/show_edits_test.cpp) unless another place is named, and each was seen to fail on the code before.
The causes of 103130398, 3007, 103120940, 103120646 and 90140372 have only their seeds.

## The product's faults

Seeds are for `--edits --keys`.

| Seeds | What the crowd or the crew met | Cause | Mend |
|---|---|---|---|
| 103132382 | A removed amplifier played on for ever | It was away when it was removed, and a new leader does not call a removed device | Its settings give it no outputs, and that alone silences it |
| 203400368 | An acknowledged apply was undone | With no show time its version was the last plus one, so an older disk outranked it | The leader that acknowledged it gives it a new number, when there is a time or a higher number |
| 103110041, 103110942 | A route that the crew had removed sounded for 28 ms, and for 232 ms | A device on an empty disk got its settings, and began that version's file routes just before its table came | New settings start its wait for the controller again |
| 212300309, 212300540 | The first file's route sounded for 3 to 4 ms | An empty store had just fetched the show, and offered the table that it had saved before | No table is offered until the store has the present show |
| 103130943 | No device was confirmed, and no edit was possible, until the next apply | One node had a version's settings, the store was lost, and nobody had a copy yet | Copies go before settings |
| 103130398 | A table outlived the apply that made it | The table had arrived, and the settings had not | Settings go before tables |
| 103120469, 103121088 | An old store took from 1.2 s to over 7 s to catch up | It kept to the first node that offered a copy, though that node did not answer | Another is asked after 100 ms |
| 103110790, 103120270 | An edit was `refused` after it had sounded | An old store brought back its queue, and the edit no longer fitted | An edit found in the store is `superseded` (recovery_test.cpp) |
| 212300889 | An apply was acknowledged 290 ms before its route sounded | A wider route that covered it was waiting for its sample | The apply always sends its step, and takes on what is under way on those outputs |
| found by a new test | An apply did not wait for a receiver with a queued edit of a stream that it altered | The edit did not fit at that moment, so the expected table lacked it | It waits for any table or queue that names the stream |
| 103111125, 103111866, 103112283 | A grandmaster or a device restarted as a new node, and lost its vote or its routes | A file from before its rename was applied again | That renames it back. For a stream it does not, since an old name may mean any sound |
| 103110545 | A clock was stepped by 3 µs after its first lock | A box left another show's file, and the new node set the clock again | It inherits the clocks, and slews |
| 103110912 | A scene lost its first packet | The cue came about a millisecond before its sample, too late to join | It switches late, and is named so |
| 201301196, with no options | After a blackout a receiver waited a second more than it had to | The roll call held back its confirmation until the plant had a time | A receiver that has just powered up is not held back ([changeover_test.cpp](../tests/plant/changeover_test.cpp)) |

Fresh rounds of 3,000 to 7,000 nights, each on a later build, then found these.

| Seeds | What the crowd or the crew met | Cause | Mend |
|---|---|---|---|
| 300867, 232460125 | An edit could patch the wrong stream | An empty store read its name by the first file, and a later edit had given that name to another | What waits is `superseded` if the fetched show gives any name away |
| 222560188 | A new box ran its own file's route, marked confirmed | Every file has a version zero, so it seemed to have reached the show's table | It must have switched since it was given that table |
| 232360060 | A route was acknowledged before it had sounded | An apply had altered its stream, and the new form's packets served as proof | Proof is of the stream in the route's own form |
| 262320128 | An apply was acknowledged before an altered route sounded | An edit that would have replaced the route was later refused | It proves every altered stream that the table or the queue names |
| 301375, 242740084 | The same | The receiver had reported its show, and not yet its table | For its first 1.2 s a leader takes no apply until it has every table |
| 222020088 | An overtaken apply was acknowledged | An old store's queue held it, and its steps no longer found any route | It is `superseded`, like a swap |
| 232540000 | The controller waited for ever for a copy | Only a removed device had that version, and it keeps no copy | In a plant of up to 16 nodes, each saves its copy before it runs a version |
| 232080024 | A scene was 100 ms late, with no fault in its way | It was sent under a new key just after a change, before the device had that key | A node's last key serves until it is retired |
| 252720070 | Two routes could sound on one output | A box left another show's file while 1.5 s of delayed samples were still to fire | The new node waits for them |
| 323400036 and four more | No spare could be given its place | Two controllers heard only spares, so each made way after 2 s, and an apply waits 5 s for most nodes | A leader that hears a spare leads until that wait is over |
| 333760024 | A route lost its first packet | Its stream had the same position as another in the device's own file, so the device did not wait to join it | It compares whole streams |

Two more were first answered in the checker. An independent reader threw both back, rightly, and they are the product's now.

| Seeds | What the crowd or the crew met | Cause | Mend |
|---|---|---|---|
| 232720064, 301508 | An edit that had been `refused` sounded later | An older store had it queued, and had no refusal | An edit that was ever saved in a queue ends `superseded` |
| 232760103, 262360101 | A switch that kept its disk had no time after a change of keys | A switch was waited for only once it had been heard, and a controller forgets that when it restarts | Every switch that the show describes is waited for. Keeping "heard" in the store would fail with the store |

Of these, the causes of 301375, 222020088, 232540000, 232080024 and 333760024 have only their seeds.

For the first row, answering `unavailable` until the nodes had reported was built too. It failed ten tests of
recovery, which rightly expect a restarted controller to take an edit at once, and a store that can find no copy would have taken none at all.

## The checker's

A stream has a *form* for each sender and format that it has had. The checker followed each route's form through the log of
requests, with three rules for guessing which form a controller meant after a loss of its store.

| Option | |
|---|---|
| More rules for more orders of loss and retry | Each of four seeds needed another. Not built |
| **Routes name the stream. Its form is that of any version that the receiver may be running** | The checker already knew those versions, for excusing absent streams. The three rules are gone. Chosen |

That mended 103131896, 103132114, 71100405 and 4171. An old form after an acknowledged apply still breaks `ack`, and a removed
stream that plays on still breaks `play`: both are planted in [test_show_edits.py](../tests/blackbox/test_show_edits.py).
In each case below the checker asked for something that is not promised.

| Seeds | It demanded | Now |
|---|---|---|
| 3007 (`--edits`), 103112387 | That an apply narrows routes after the requests that are waiting | They are concurrent, so either order will do |
| 103130884, 103121382, 97900027 | That a recall changes a device which the show no longer has | It changes nothing there |
| 103120940 | That an apply waits for a route that only an unheard device knew of, after the store was lost | It must be in force once that device has been in touch for 1 s |
| 212200980 | That a patch which survives in no copy is one that once played | It may be the routes of an applied file |
| 103120223, 103111381 | That a switch follows the grandmaster before an apply adds it, though it has been given no new key | No timing path through it is sound until then |
| 222320005, 222700057, 222500161 | That a node which lost the new keys with its disk has a time with no controller in reach | The evidence records when old keys are retired, and from then no path through such a node is sound until it has met a controller. Without that record it still breaks `status` |
| 242080066, 272280054 | That a retry means what an old store read it as, though the receiver had taken its first try | Either will do |
| 252560112 | That an apply drops a route of a file which its store had never heard of | Until the store has heard the receiver or a node that has the show, the apply may follow any earlier file |
| 332620027 | That a controller confirms a device within 0.5 s, though its store is lost and every node with the show is frozen | The device may wait its usual second |
| 312740017 | That an apply which died unsaved with its controller is the one that the next follows | It may follow the one before |
| 323900028, 333740019, 353340001 | That a spare or an added box learns a version from a store which has never known it | It is told nothing |
| 322460018 | That a swap is proved on every output that its route may have had | Only on those that it surely had |
| 232440027, 232740120, 262660044, 272160022, 272640009 | Five slips in the new account of narrowed and removed streams | Mended |
| 103120646 | | The door dropped the edits of a box that had been removed and added again |
| 90140372 (no options), 203400395 | | A retry's refusal was missed if the controller restarted while saving it |

One failure was the swarm's own (252320021): it set the clocks after two times had met, and left out a box that an apply had added.

## The slow checker

With n requests in doubt at one receiver, the checker takes each of them again at each acknowledgement, and each time copies
and refits sets of hundreds of routes. The order is still n², since skipping any of those moments would allow more.

| CPU seconds of `corvane check`, on a loaded machine | 200124 | 200424 | 200074 |
|---|---|---|---|
| Routes name streams | 11.7 | not timed alone; the whole night took 25 | the whole night took 24 |
| Only a relative edit needs the routes that it may mean | 4.6 | 8.9 | 10.2 |
| Flat sets | 2.3 | 4.6 | 3.5 |
| An apply refits only the streams that it alters | 0.64 | 1.4 | 0.91 |

Later rules made it slow again: the night of `--edits 46` took 37 s, and 14 s once routes that differ only in delay shared
one refit. `--edits --keys --stores 313720014` took over ten minutes before that, and was not timed again.

The checker used at most 26 MiB on the three in the table. The most memory in 1,500 nights was 129 MiB. In the one such night that was
profiled it was the simulator's, holding copies of copies under a `replay` fault on every link of a deep tree.

## Results

Fresh nights of `--edits --keys`, each round on a later build. The counts include failures of timing that no edit caused.

| Build | Nights | Failed |
|---|---|---|
| `41041b9` | 1,600 | 2 |
| `36c1c6e` | 3,000 | 5 |
| `c1f797b` | 5,310 | 6 |
| `f57b218` | 6,780 | 8 |
| `334b124` | 5,880 | 2 |
| `d40ebe7` | 4,580 | 4 |
| `1fae1de` | 6,020 | 4 |
| `5df191f` | 3,760 | 3 |
| `aa992f3` | 2,980 | 1 |
| `cc3ebce` | 1,300 | 0 |
| `7b10126` | 2,560 | 1 |
| `695454b` | 1,040 | 1 |
| `8099b47` | 4,280 | 8 |
| `24c1b5d` | 3,400 | 5 |
| `ca027e3` | 1,860 | 1 |
| `5f002f7` | 1,840 | 2 |
| `76c0abb` | 3,780 | 1 |
| All | 59,970 | 54 |

So the rate fell from about 1 in 300 to about 1 in 1,000, and nearly every failure had a cause of its own.
**No build has passed 10,000 nights.**

## Wrong guesses

- *Most failures are the checker's,* as most of the first 88 had been.
- *A seed that passes after a mend is mended.* Any change of timing moves a night, and 90140372 passed for that reason alone.
  So each failure was traced with the build that failed.
- *The controller's calendar can number an apply that has no show time.* A calendar that is hours fast would then outrank
  later applies. A leader needs no clock to know that its own apply is the latest.

## Left open

- **363840015 (at `76c0abb`): an acknowledged apply does not patch a route that its file adds.** The store was empty, no copy was in reach,
  and the apply allowed every removal. So the receiver was new to the store, and `plan_change` gives a new device no operation: its routes
  are only first routes, and it had a table already. A mend would give it `add` steps when the store is known to be behind.
  Read from the evidence and the code, too near the freeze to mend.
- A box that an apply removes is not told to stop by a store that was lost and has never known it. The checker allows that (353340001).
- 332000056 plays two packets late behind a `replay` on many links, and 500506 moves an output that is keeping its place between two times. Neither involves an edit of the show.
- A node that loses its disk after old keys are retired has no time, and so no sound, until it reaches a controller.
- A device that is as far behind as the store can be given an edit by a name that has moved, before the store has caught up.
- A controller that restarts after acknowledging an apply with no show time, and before the plant has a time, no longer knows
  that its version is the latest.
