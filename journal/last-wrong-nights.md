# The last wrong nights, and the sweep

All of this is model-labelled. Each night was traced from its evidence, and each fix has a small test that failed without it.
The checker's are in `tests/blackbox/test_check_late_steps.py`, and each of those also plants the nearest fault that it must still find.

## The nights that were open

We expected the faster cold start to be behind most of them. It was behind none: it only moved their timing.

| Night | Whose | Cause | Now |
|---|---|---|---|
| 751000249, 990100013 | Checker | A rack names its leader by uid, and the manifest had no uids. So every step with the key 0 was taken for an attachment to the last controller, and the other store's tries were passed over | The manifest has the controllers' uids |
| 750001222 | Evidence | A route's stop lapsed the notices of the route before it, of the same stream | It lapses only those from its own first packet on |
| 750003029 | Evidence | A late output moved, and its held blocks were written out early. A block of the backup that came next had nothing left to yield to, though the converter made it yield | Those blocks stay as covers |
| 750002192 | Checker | Both copies had gone back, and the old store sent its queued mute early again. The checker allowed an early mute only before the first answer | It is allowed from the loss until the table takes it again, and only if it does |
| 750002467 | Checker | A patch waited 4 s in a mailbox for its stream's name to be confirmed. An apply that changed nothing there was acknowledged, and the model took that version ahead of the patch | The model waits too, if the version leaves the sound as it is |
| 750002714 | Checker | A box that missed its own removal starts again as another node, and stops at once. Its last latency was taken for a silence | As for a box that leaves the show |

990100013 passed on the builds that we had, so we built `bc770d23`, where it fails, and gave its evidence to the mended checker. We had put it down to the product.
An old store does run its queued edits at a rack with an empty disk, though another store has ended them. None had been `refused`, and every outcome stayed as it was told.
To drop those that the keepers list as `superseded` would gain nothing: what overtook them is lost too, so the rack would play a still earlier patch.

## Two that were found by reading

**A queued version named an unheard rack's streams by the current show.** A channel that one apply removed and the next added then came back.

| Option | |
|---|---|
| Each version names every stream | About 470 sources for each of 600 racks, at every start |
| Each version names what it narrows | A new leader does not know the version before its first |
| **When a stream's channels change, the versions that are still queued name its former shape** | Chosen. Whatever a version does not name is then as the plant has it, so the old way of filling it in is exact |

**`late-for-scene` excused a rack for a controller's restart, even if the new leader chose the sample.** We had thought that this needed a new record.
The steps are enough: if no rack had the scene when this one attached to a leader that began after the request, that leader chose or kept the sample. Only faults since the attachment then count.

## What the sweep found

| Night | Whose | Cause | Now |
|---|---|---|---|
| 761000709 | Product | One leader told a refusal as `superseded`, and left that with the keepers. The next had an earlier copy of the store from the same life, which never proves old, and said `refused` from the rack's receipt | A refusal that only a receipt remembers waits for the keepers |
| 762000060 | Product | A removed rack reports only to the controller that asked last, and no leader asked. So a retry of an acknowledged patch was `superseded`, with the receipt in reach | A leader polls a removed rack until it has heard it |
| 769000109 | Product | An apply altered a route's unselected source, and was acknowledged while neither source came | It waits for the selected one |
| 763000989 | Product | An apply took a backup source from a route of a rack that was off. Pending patches were to replace that route, so it did not wait. They were then lost with the store | It waits whenever the files differ in a backup, as it did for a route |
| 763001515 | Checker | A rack took a gain, and was removed before the outcome, which so did not list it. Earlier tries had been turned away, so the checker took it for one that a retry had left out | The first try to be accepted names the receivers |
| 765000814 | Checker | Two stores planned a restore's mutes for different outputs. The rack took the later try, and the earlier was acknowledged by its receipt. The restore itself looks at the outputs before it goes on | Only what every try named is owed, as it already was for earlier tries |
| 760000695 | Checker | A store founded its file because the crew's `show reset` insisted. No record of a request is made before there is a show | The crew's `told` says when it began to wait |
| 760001934, 760003078 | Checker | A box that starts again as another node plays out what its converter holds, and may wait for its table as after a power-up | Both are allowed |
| 760002137 | Checker | A restore was owed the labels of all its tries, which named other uids | Only those of its last |
| 760003921 | Checker | A route with a delay of 1 s was replaced as show time came, and left no record. A gain waited for its tail | That wait is allowed. The rack cannot tell whether a packet had gone in |
| 763000190 | Checker | A reset does not wait for a rack that the crew says is off. The checker and the manual did not know | They do. The rack is still held to it once it is in touch |

Our first fix for 761000709 also had the keepers save every such refusal. That broke `Words.ARefusalOutlivesTheStoreHoweverSoonItsCopyComes`, and we missed it in a run's last lines. The doubt now ends once the keepers have been read.

**One changed outcome is left, as a limit.** If the removed rack cannot be heard at all, and the store and the keepers lack the outcome, the retry is still `superseded`.
The only other answer is `unavailable` for ever, also on the common night on which the rack was dead all along. No night of the sweep met it.

## The counts

Each seed ran once. The builds are in order, and each has the fixes that were ready when it was made. Every wrong night is in the table above.

| Options | Build | Seeds | Nights | Wrong | Late |
|---|---|---|---:|---:|---:|
| `--mixed` | `0e5b866c` | from 760000000 | 3,480 | 4 | 9 |
| | `5541df63` | from 760003480 | 1,520 | 1 | 4 |
| | `3c9c5a2f` | from 763000000 | 840 | 1 | 0 |
| | `b1b8978c` | from 763000840 | 2,540 | 2 | 8 |
| | `cafc9241` | from 763003380 | 400 | 0 | 1 |
| none | `0e5b866c` | from 761000000 | 1,150 | 1 | 1 |
| | `5541df63` | from 761001150 | 3,850 | 0 | 0 |
| | `b1b8978c` | from 764000000 | 900 | 0 | 0 |
| | `cafc9241` | from 764000900 | 1,100 | 0 | 1 |
| `--mixed --two-stores` | `0e5b866c` | from 762000000 | 500 | 1 | 5 |
| | `3c9c5a2f` | from 765000000 | 410 | 0 | 5 |
| | `b1b8978c` | from 765000410 | 590 | 1 | 0 |

Another 400 mixed nights from 769000000 tried changes before they landed. One was wrong (769000109) and one late (769000092).

**No build has yet had the whole sweep without a wrong night.** About one mixed night in 1,100 was wrong, each for another reason but for one pair, so expect more.

With the faster edits, the feeds and the narrowed checker, `e91b09f9` ran 400 mixed nights, 440 plain and 20 with two stores, from among the seeds after 766000000. None was late, and **766000480 is wrong, and open**.
Request 18 was armed for 4.3 s, and its rack was off from 3.3 to 5.0 s. The rack fired it on its return, and then took eight later edits at once. The outcome was `superseded`, for which the checker finds no cause.
Whether those edits touch its outputs is not yet looked at. `cafc9241` does the same, so the faster edits did not cause it. 771002048, with a feed, is late: a scene waits for a rack that has not been heard.

## The nights that cost only time

The first three digits of a seed give its options in the table above. We have mended none of these.

| What was late | Nights |
|---|---|
| A request. Late faults emptied or restarted the leading store after the crew's last `corvane lead`, so both controllers stood by | 762000144, 762000158, 762000323, 765000045, 765000056, 765000107 |
| A request, in a backlog that was still being worked off | 760003717, 762000271 |
| A request, not traced | 760000177, 760000333, 760000715, 760001498, 760002275, 760002391, 760003513, 760004013, 763002314, 763002675, 763003246, 765000088 |
| Sound, not traced | 760000466, 760000903, 760001021, 763000840, 763000933, 763002307, 763003570, 765000350 |
| A lock, an election or an alignment, not traced | 760004135, 761000462, 762000100, 763002139, 763002196, 764001637 |
