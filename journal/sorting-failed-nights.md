# Sorting the swarm's failed nights

## The problem

The swarm named only a night's first failure, so a late route could hide a wrong one behind it, and a list of 57 failing seeds said nothing of which mattered.

## What was chosen

Each violation already had a kind: a gap on a running route, a missed limit in time, or anything else. A night is `late` if all of its violations are of the first two kinds, and `wrong` otherwise.
The default is `wrong`, so a new rule of the checker counts as a wrong answer until somebody says why it is not. Every violation of `gaps` is `wrong`, even an overdue one, and so is missing evidence.
Sorting by the words of a complaint was not considered further: they change.

Of the 57 seeds, 17 were `wrong`. One of them, 900006280, had been listed as a plain gap.

## The wrong ones

| Night | Whose | Cause | Now |
|---|---|---|---|
| 582000860 | Product | An apply with no show time overwrote a later patch | [Mended](replace-only-what-was-seen.md) |
| 771000223 | Product | `show keep` marked a change of latency against the losing side, so racks of the kept side played the loser's latency until its sample | The change has no sample. The kept side plays on, and the other joins it at once |
| 570000062 | Product | After a stall of 23 ms, jitter let a new packet overtake the sender's backlog, and the rack failed over | The backup plays on for up to 5 ms, while the rack waits for a backlog |
| 8600380 | Product | A blank box played its file | Such a box is silent |
| 560008978 | Product | Half of a wait for the table was not reported | All of it is |
| 553000199 | Checker | A rack beyond a fork was held to the sample of a change of latency | A fork counts as out of touch |
| 580000377 | Checker | The controller chose that sample by a device on another time, which had died by the sample | Two times count from a second before the apply |
| 541000218 | Checker | A rack missed the version that gave it a latency of its own, and followed its sender as the manual says | Allowed only while it is out of touch, and runs a version that gives it none. [The review](test-review-11.md) found the product at fault too, and narrowed this |
| 541000303 | Checker | The excuse for another show's route was judged from before that route began | It is judged from the route's start |
| 580000871, 582000143 | Checker | A rack that was removed and added again was owed the old node's scene, after a retry or on an old disk | Only the new node's are owed |
| 580002796 | Checker | A rack of the first show was added again under a name that no box has | Its box is owed nothing, as for any other added node |
| 581001276 | Checker | A released box was asked to report stamps that would have fired after its release | Its last latency is left out |
| 900006280 | Checker | A gap's record is held for up to 4 s of running, and a freeze of 13 s was counted as running | Frozen time does not count |
| 570000086 | Product | A rack whose sender had missed a change of latency marked its echo. When the change was taken back, its last 4 ms at the old latency took the path for packets that agree, and were unmarked. We first blamed the rack that had missed both changes | That path stays closed until the old routes have ended |
| 570000188 | Checker | A show that was founded during a scene's wait stopped a route, which was taken for the scene's switch | A founding crowds the switch, as an apply does |

## Fresh nights

At least 3,500 `--mixed` nights from 640000000 ran on six builds, and 1,200 plain ones from 641000000, while other fixes were landing. The sweeps were stopped by hand, so that count is read from the last failing seed of each.

| Night | Whose | Cause | Now |
|---|---|---|---|
| 640000069, and nine more in 600 | Product, by a new fix | A late retry was sent without the settings that later requests had made, and was then acknowledged | It is superseded whole |
| 640002433 | Product, by a new fix | A restore's mute was acknowledged, though an unmute had lifted it before it took effect | It is superseded, as any mute is |
| 640002777 | Product | As 570000086 | The same |
| 640001293, 640002490, 640002586 | Checker | A rack that had left the show was held to the levels that its table then took | It is silent, and owes none |
| 640002287 | Checker | A mute of an output that does not exist was answered `superseded`, and held to 100 ms | It is treated as a refusal |
| 640006400 | Checker | A restore lifted an earlier mute that was still pending, and that was not taken for a cause of `superseded` | It is |
| 640004289, 640005387 | Product, though we first blamed the witness and the checker | A route's stop, and a late notice of a gap | [Mended](narrowing-the-checker.md) |

## The nights that the eight causes left

Each was traced from its evidence, and each fix has a small test of its own. Each test of the checker also plants the fault that it must still find.

| Night | Whose | Cause | Now |
|---|---|---|---|
| 710000658 | Product | A leader with no show time took a recall that had fired for one still to come. The apply that dropped the route left it playing, and ended `superseded` | The apply waits for the time, as an edit already did |
| 710000428 | Checker | A spare filled another node's place, and was held to the latency of its cables | It has the latency of its place. The night is still `late` |
| 640007209 | Laboratory | Refused applies gave a node another uid than the inventory foresaw. The evidence named hardware that was never installed, and not the box with the node's former name | The evidence names that box |
| 730000027 | Checker | A forced apply was led by a store that was cut off, refused by the other store, and dropped. No box ever had it | Allowed only if no box ran it, no table took it, and no client had it confirmed |
| 741000001 | Product | Two leaders that could not hear each other both had one retry. One had read the keepers and lost them again, so it answered without them, and differently | In a store that has gone back, a retry's outcome waits for the keepers, or for the crew's word that they are off |
| 743000112 | Product | As 741000001, but the leader that answered alone had the first try, and so saw no retry | A request that is open when its store proves old waits for the keepers too |
| 743000081 | Product | An old store had three patches queued, which another had refused. A rack with an empty disk took them 30 ms before the leader had read the keepers | A new leader holds the edits that it finds in its store until it has read the keepers, for 1.2 s at most, and ends those that were refused |
| 744000153 | Product | A queued version was given the streams of earlier entries only as it was sent, by the show of that moment. So a channel that one apply removed and a later one added again stayed in a scene | A version names them as it is queued |
| 744000249 | Checker | A pending apply left a route that it had not seen. It was acknowledged 13 s later, when that route had long gone, and the checker demanded `superseded` | The apply must say `superseded` only if the output still has what it left |
| 750000187 | Product | A restore narrowed the stream of an armed backup, and an apply widened it again. The backup then took the new channel, which an armed route would not | The cue remembers the cut |

For 710000658 we also considered letting the rack decide, by whether its cue had fired when the apply came. That is a guess too: the cue may have fallen due between the apply and its delivery.
Our first fix for 730000027 asked what the boxes had run before their files were read, and so excused every refused forced apply. The planted fault found that.
Our first fix for 743000081 let a starting rack sound its old patch while its edits were held. The leader now says that more is to come, as it does for scenes.
743000112 passed after the fix for 741000001, but only because its timing had moved. Its own test still failed.

Three `late` nights left the list. [A fix of the checker](narrowing-the-checker.md) mended 1404400239 and 900008991. We did not trace why 582000289 passes, so its cause may remain. 543000079 now has a marked echo in place of its gap.

The five nights from 741000001 to 744000249 came from about 550 fresh `--mixed --two-stores` nights, on builds from before their fixes. After the last fix, 400 from 745000000 had no wrong answer.
The `late` ones were not traced. 743000059 lost six packets. In 744000292, 745000196, 745000239 and 745000285 a request was still pending at the end.

## Nights that stay open

| Night | Whose | Cause |
|---|---|---|
| 750001222 | Evidence | An output changed channel, and then stream, 60 ms apart, at a latency of 200 ms. The condenser tells notices apart only by output and stream, so the second stop lapsed those of the first route. The power went 29 ms later, before they had been settled. A notice would have to name its route |
| 990100013 | Probably the product | A store that had not led since the night's first seconds sent its queued edits to a rack with an empty disk. The other store had ended them, and had then been lost. One of their routes played and was saved in a scene. We did not trace why the checker's excuse for two lost copies did not apply. Its timing has moved, so it passes, and its cause is not mended |

750002192, 750002467, 750002714 and 751000249 are `wrong` too, and are not traced. They, 750000187 and 750001222 came from 3,000 `--mixed` nights and 300 with `--two-stores`, on three builds. 3,000 plain nights had no wrong answer.

Ten `late` nights left the list when a leader's timing changed: 103120270, 320001986, 320002102, 640001265, 640002620, 640004271, 640004320, 640006273, 640007040 and 710000414. We did not trace why they pass, so their causes may remain.

## Scenes that the wait for the keepers held up

The fix for 743000081 held an inherited scene's parts after the timer had chosen their new sample. The keepers took 0.4 to 0.9 s to read, and the sample was 0.2 s ahead. So three racks switched as their parts came, up to 20 ms apart. `plant_test` found that.

The timer now chooses no sample while any of the scene's mailboxes is held. A scene that some rack is already armed for is not held at all, since the others must join it.
One that the crew has armed for a given time, and that no rack has yet, still waits. If its time comes meanwhile it is late, and the reply says so.

The checker's `ack` held. The reply named all three racks as late, and `late-for-scene` excuses a rack that was out of a controller's reach at any time since the request, even if a later leader chose a new sample.
A narrower excuse needs the moment at which that sample was chosen, which the evidence lacks.

## Waiting for a backlog

| Option | Why not |
|---|---|
| Fail over only once the deadline has passed | The outage that causes a failover becomes 20 ms plus the latency, so racks of different latencies end on different desks |
| Play the first source meanwhile, and fail over later | Two more cuts in every short outage, on a sample that differs between racks |
| Mark the packets that are sent ahead of a backlog | A change on the wire, which no foreign sender would make |

With the wait, an ordinary failover keeps its sample and is only reported 5 ms later. If the route is ended within those 5 ms, the backup has played a few packets that the first source had brought (night 580002796). At a latency under 10 ms there is no time to wait, and nothing changes.

A wrong guess: the receiver's bench reported a gap for packets that the backup had covered, and we took that for a bug. The bench has no output stage, which is what claims a packet as played.

## The fresh sweep after these fixes

Each night ran once, on one of three builds from `5b38ae4c` to `381c59cc`. The sweep was stopped short of its 10,500 nights.

| Nights | First seed | Ran | Wrong | Late |
|---|---|---|---|---|
| `--mixed` | 750000000 | 3,500 | 6 | 17 |
| plain | 752000000 | 3,500 | 0 | 1 |
| `--mixed --two-stores` | 751000000 | 300 | 1 | 3 |

750000187 is mended, 750003029 is a known issue, and the other five wrong ones are in the list of seeds. Five of the seven came from the last build, which has the faster cold start.
On `004b0250`, 2,000 other mixed nights had no wrong one, so that work may have brought some of them.

The late ones: 750000058, 750000245, 750000514, 750000593, 750000647, 750001062, 750001244, 750001443, 750002182, 750002699, 750002797, 750002824, 750002922, 750003009, 750003044, 750003327, 750003407, 751000033, 751000141, 751000250, 752000460.
