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

### Waiting for a backlog

| Option | Why not |
|---|---|
| Fail over only once the deadline has passed | The outage that causes a failover becomes 20 ms plus the latency, so racks of different latencies end on different desks |
| Play the first source meanwhile, and fail over later | Two more cuts in every short outage, on a sample that differs between racks |
| Mark the packets that are sent ahead of a backlog | A change on the wire, which no foreign sender would make |

With the wait, an ordinary failover keeps its sample and is only reported 5 ms later. At a latency under 10 ms there is no time to wait, and nothing changes.

A wrong guess: the receiver's bench reported a gap for packets that the backup had covered, and we took that for a bug. The bench has no output stage, which is what claims a packet as played.
