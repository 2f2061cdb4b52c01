# Few voters, and sound that does not wait for them

## The problem

Every device voted, and nothing played before most of them had. Crews switch most of a plant off every day. With 219 of Stenholt's
600 devices on, not one packet played. With eight of fourteen switched off, the other six lost their lock for good.

## Who votes

Two things are asked. With every grandmaster up, no number of devices being off may cost a lock. And with all else on, the plant must
lock again without its leader, one network and its controller. With G grandmasters and W witness devices, that is G > W and G + W > 2.

| Voters | Locked share of clock-wars, two seeds | |
|---|---|---|
| every device | club 94.3% and 94.3%, towers 92.7% and 92.6% | fails both cases above |
| grandmasters, their switches and a witness | club 94.2% and 94.3% | keeps a quorum, and so holdover, when all grandmasters die |
| **grandmasters and witnesses** | club 93.8% and 93.8%, towers 92.4% and 91.8% | |

We had settled on the second, and worked out its arithmetic, before we read how the native world treats switches: on real gear they
are somebody else's, and would never vote. A show would have locked in rehearsal and never on the night. `voter = true` on a switch still
gives that design, and `plan` warns of it. Controllers have no clock at all.

The price is half a point of locked time under clock-wars, and that a plant with no grandmaster says `unlocked` where it said `holdover`.

Three grandmasters need no witness, and we give them two. Then any one grandmaster can lock a whole plant, where two deaths would have cost
the lock. The cost falls on a plant with one grandmaster off and both witnesses off too, which is a rehearsal rather than a show.

## Provisional time

A grandmaster now founds a time without asking anybody, and devices play by it. What needs a quorum is setting a clock, since that is done once.

**The 6 s wait is gone** (`experiments/few-voters/vigil.hpp`). It protected a survivor behind a cut, but only one that was a voter, and it would have
put the soundcheck's lock at 8 s. What is left of it is free: when a voter is missing, the time stays provisional for the 2 s that the first lock waits anyway.

Few voters bring a new danger. Two grandmasters that reboot together, behind a trunk that is slow to come up, are a quorum. They would found a
time from their calendars and force it on a plant that has been playing. So a time is founded only once a device follows the proposal.

What went wrong on the way:

| | |
|---|---|
| Voters waited 375 ms before voting for each new proposal | A preferred grandmaster that flapped every 149 ms kept that from ever ending. They now count from when they began to hear any leader. |
| A ballot that said only "a device follows" was rejected as malformed | TLVs are padded to an even length, so its empty set of voters arrived as one byte. No test had a part without a voting device, and 48 of the first 400 seeds with few voters failed. |
| A successor never resumed its predecessor's wait | It measured its distance from the founding, and not from its own last pulse. |

## Declaring voters off

| Option | |
|---|---|
| The leader lowers the count of voters, and raises it as more answer | Not built. If one voter returns as another goes off, the count stays low, and two halves can each hold most of it with no false word from anybody. |
| The leader keeps the set, and hands it on | Not built. It needs two phases to let a voter back in. |
| **Every clock merges the set, and each voter adds itself** | Any message that carries a vote also says that its voter is on. It needs no leader, and survives the leader's restart. |

The set counts only once it has not grown for a second. Without that, the first clock to hear the order would be a quorum of one.

## Pledges had to stay

We thought that pledges would go with the devices' votes. They are what lets a successor drop its inherited error early.

| Takeovers in which a device lost its lock | All devices vote | Few voters | Few voters, all devices pledge |
|---|---|---|---|
| club | 0 of 24 | 3 of 24: all devices, for up to 98 ms | 0 of 24 |
| club, `kernel` stamps | | 12 of 12: all, for up to 272 ms | 1 of 12: one, for 21 ms |
| towers | 0 of 6 | 6 of 6: all, for up to 296 ms | 1 of 6: twenty, for 48 ms |

## A cold start in a second

The first lock waited 2 s, for holdovers under an older time to run out. Shortening the holdover would have shortened it everywhere.
But if every device has answered the new leader, none is in holdover under another, and each can promise to stay so. Over eight seeds each,
the club went from about 2.75 s to between 0.91 and 1.07 s, and towers to between 0.99 and 1.11 s. With any device off it is as before.

F31 was a cold start that lost two leaders, each of which began those 2 s again. A successor that gains its quorum within 750 ms of its
predecessor's last has left no room for a rival, so it now goes on with the same wait.

## A takeover in a tenth of a second

We had planned a message that says that the leader's carrier is lost, and a rule to join red's with blue's. A trace showed that none is needed:
7 ms after the club's leader lost power, every path to it had been withdrawn, and the backup then sat out the 440 ms timeout. It now leads after 60 ms without a path.

| Leader powered off | Before | After |
|---|---|---|
| club, 16 seeds | 0.31 to 0.43 s | 0.068 to 0.072 s |
| towers, 6 seeds | 0.33 to 0.40 s | 0.095 to 0.101 s |

Leases and warrants are as they were, so the successor's quorum comes no sooner. A leader that freezes, or is cut off silently, still takes the timeout.

## What the swarm found

| Found | Cure |
|---|---|
| A grandmaster that had just restarted took the lead with a rate from one exchange, and the plant drifted apart | A clock that is not set does not lead until it knows the rate within 10 ppm. |
| A dead leader's last pulses came round by a delayed link, and displaced its early successor | The successor treats that leader as deposed. |
| Behind 1 ms of jitter every clock held its course but one that had restarted, which followed the noise | A clock passes on the course that it keeps. |
| A good clock was steered 238 µs away by a link that had refused its samples for a long time | An offer's age counts when it is weighed against the course in hand. |
| Why it had: a link that began on a round trip shorter than any before had no rate, and without one could not prove the new round trip | Such a link learns its rate from the short samples. |

### A lock 12.67 ms out, which was not the votes

Seed 80131147 broke `time`, and we suspected the pledges. But there was one leader and one time all night. An amplifier lost power at 1.12 s,
when one of its links had made five exchanges, and came back with an empty disk behind a delay of 25 ms one way. The switch had seen round trips
of 8 to 80 ns, but told nobody before eight exchanges. So the amplifier took 25 ms for the cable, and then taught that to the switch.

A link now settles at once when a longer round trip, measured or remembered, follows three that agreed. We did not pass on every early round trip:
a remembered one never rises, so one bad stamp would cost a link its trust for good. The first margin on that round trip, a whole tolerance,
left a bound 4 ns short in the new test, and was halved. A link that never had three round trips agree still has nothing to compare with, unless the show is `surveyed`.

### A lock that flickers after jitter ([since mended](swarm-locks.md#a-lock-that-flickers))

Seed 80130688 breaks `rejoin`. Three seconds after jitter ends, bounds pass down through 500 ns, and locks are taken and lost between pulses.
We tried taking a lock only if it will last to the next pulse (`experiments/few-voters/lock-until-next-pulse.patch`). Its own test went from
15 flickering devices of 20 to none. But in that seed one device still lost its lock for 3 ms as it changed paths, and every lock can come later, so it is not in.

## Voters for life

An applied edit does not change the voters. A safe change needs a quorum of the old voters and of the new, until most of the old have promised
never to vote by the old list again. That promise must outlive a restart from an old disk, and nothing on a voter can tell that its disk is old. We did not build it.
