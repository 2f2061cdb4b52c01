# Timing

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/design/timing.md) is shorter.

Every device keeps one show time, and says how wrong it may be. The protocol is PTPv2 (two-step, end-to-end delay, UDP
319 and 320). What we add travels in TLVs that other clocks skip. The code is in `src/timing/`, and
`nodes::Timekeeper` joins it to a node. [shows.md](../../docs/reference/shows.md) lists the settings.

## One pulse

Every 125 ms the leader sends a **pulse**: an Announce and a Sync on each port. (Under a slower [profile](interop.md#profiles), a Signaling stands in for the
Announces in between.) Each switch measures its uplink and then
passes the pulse on at once, so the whole plant is measured within milliseconds. Votes come back up the same way.

| Step | File | |
|---|---|---|
| Match up four stamps | `port`, `requester` | The follower sends them back, so both ends know the link. |
| Model the neighbour's oscillator | `link`: `exchange_classifier`, `link_estimator`, `link_error_budget` | Offset and rate, between two oscillators that are never steered. |
| Learn show time | `neighbour` | The neighbour says how its oscillator maps to show time. The model turns that into our own map. |
| Choose a path | `selection`, `reputation` | The best leader, then a fresh, steady, short path. Two good legs are averaged. |
| Follow, wait or lead | `election`, `election_state`, `election_policy`, `leader_term` | One table of states, with a policy for each kind of election. |
| Vote | `vote_collector`, `votes`, `quorum_lease` | |
| Follow a reference | `reference`, `baseline` | Only a leading grandmaster that has one. |
| Steer | `holdover`, `steering` | Set once, then slew at up to 500 ppm. A slew ends by itself, even if the node is stalled. |
| Drive the converters | `sample_clock` | Follows show time at once: see [When two times meet](#when-two-times-meet). |
| Keep neighbours together | `sample_clock_sync` | Only [behind a faulty path](#neighbours-behind-a-faulty-path). |
| Say how well | `estimate`, `lock` | |

What goes down a chain is the *estimate*, not a steered clock, so no servo follows another. Every node with two ports
can pass time on. A device does so only when switches alone cannot bring it, or only over a link that keeps failing.

## Who votes

A lock needs a grandmaster that has a **quorum**: the votes of more than half of the voters. Unless the show says otherwise,
the voters are the grandmasters and a few devices, the **witnesses** (`show/voters`).

| Grandmasters | Witnesses | Quorum |
|---|---|---|
| 1 | none | 1 of 1 |
| 2 | 1 | 2 of 3 |
| 3 | 2 | 3 of 5 |
| more | one fewer than the grandmasters | any one grandmaster, with the witnesses |

So with every grandmaster up, no number of devices being off costs a lock; and with all else on, the plant locks again after
losing its leader, one network and its controller together. A witness is chosen away from the grandmasters' zones, at the centre
of the plant, and is a console if that zone has one. Switches do not vote, because on real gear they are not ours. Controllers have no clock.

`corvane plan` names the voters, and lists the failures that would cost the lock. `voter = true` or `false` on a node overrules the
choice, and `voters = "devices"` makes every device a voter, and no grandmaster. A show in which no node votes is refused.

A new show on real gear can have at most 16 voters. A rehearsal can have more.

**A show keeps its voters for life.** An edit that asks for another voter is refused, so a new grandmaster can lead, but does not vote. Only `corvane show reset` gives a show other voters.
A voter that is removed
still counts, as one that is off, and an edit that would leave no majority is refused. A renamed box keeps its vote. A voter never votes for a leader whose list of voters differs
from its own, so boxes that were started from different files cannot count one another twice. Nor does a device or a grandmaster say locked or holdover under such a leader.

**Each vote belongs to one box** (`seats`). A box is known by its name and its MAC addresses, so it keeps its vote through the loss of its disk. With its disk, it keeps it through a new name and one new or missing network card. Every clock keeps on its disk
which box holds each seat, and merges that with its neighbours' tables. Any other box, whether a spare, a copy, or new hardware under a `was`, counts as a voter that is off until one of these is so:

- every grandmaster has heard of it, or half of all the voters have. That takes about 1.5 s, and fails while the old box is running and in reach;
- both its cables are in the very ports that the show gives that place, on boundary clocks of ours, and the old box was last seen there;
- a `declare-off` finds that the old box does not answer.

**A part that has only files does not lock.** If the show has a controller, and no clock in that part has ever heard from it, the file may be an earlier one with other voters.
The part plays, and says `holdover` and `no-majority`, until it hears a controller or a clock that has, or the crew gives `declare-off`. Each clock keeps that on its disk, so later nights lock without a controller.
A file that names no controller is believed, unless the disk of any clock in that part shows that a controller gave that show other voters. To use such a file, rename the show or empty the disks.
While such a part hears of a leader with a quorum of other voters, as over a trunk that works one way, it says `unlocked` instead, and gives no bound. That lasts until a quorum has answered since.

### Shows with added voters, or over 16

An earlier build could add voters to a running show, and took any number. In such a show, a majority does not rule out a second one.
So it leads as usual, but its clocks say `locked` only with most of the **deciding voters** too. Otherwise they say `holdover` and `no-majority`, and play on.

| The show has | Another part could count | The deciding voters are |
|---|---|---|
| added voters | only the first voters, from old disks | those that it began with |
| over 16 voters | a copy of a voter, as holders are kept for only 16 seats | the first 16 by name. In a rehearsal whose switches are all our boundary clocks, all: those show where each box is |

A warning names the deciding voters, and `declare-off` overrules them. To end this, **reset the voters** between shows, with every box on:

```
corvane backup tonight.backup
corvane show reset show.toml      # its voters, at most 16, become the show's
corvane restore tonight.backup
```

A reset that changes the voters is refused while most of the old ones are neither heard nor named by `--switched-off`, since those could go on locking.
A box that misses the reset is on an [earlier show](../../docs/reference/limits.md) until a controller tells it.

### Declaring voters off

`corvane order declare-off` tells the leader that the voters which it cannot reach have no power. `corvane order declare-off NODE`
tells any grandmaster or device. In a scenario the event is `declare-off`. The order is written in the show log and in the evidence.

The declaration spreads from clock to clock (`electorate`), and each voter that hears it adds itself. A second after it stops growing,
the quorum is counted among those. A voter that comes back adds itself too, so nothing needs to be undone. A clock that is out of touch would miss that news,
so each drops the declaration after 4 s without a leader that has a quorum, and after 2 s only a grandmaster counts by it. It outlasts a takeover, and must be given again after a longer outage.
No clock takes a copy that is over 2 s old, nor one that has had no quorum since its own power-up. So it must also be given again after a restart of a clock that the quorum needs.
Each clock keeps on its disk how many voters had answered. It is ignored in a show with over 2,900 voters.

If no voter answers at all, as when a later grandmaster outlives the only one that votes, give the order to the leader. That clock alone
then stands for the quorum, and a successor needs the order again.

**If a missing voter does have power, or gets it while it is still cut off, both sides may say locked.** That, and a wrong `accept-cable`, are all that [excuse `time`](../../lab/checker/README.md#time).

## Who leads

A **term** is one leader's time in the lead. Between two terms, the first of these that differs decides:

1. it has a time, and is not a mere proposal to found one;
2. that time is not provisional;
3. a quorum has answered it in the last 750 ms (and if both have one, from different lists of voters, the larger quorum; from the same list, a grandmaster with as many votes as an acting leader);
4. a quorum answered it, or the term that it continues, more recently. Ages are compared, as two terms may keep different times;
5. its leader is a grandmaster;
6. more voters answer it now;
7. IEEE 1588's dataset comparison, starting with `priority1`.

So priorities choose the founder, and among backups, but never displace a working leader.

| When | What happens |
|---|---|
| Power-up | Grandmasters propose, and listen for 625 ms. Any clock that holds a time stops a founding. Otherwise the best one that a device follows founds a **provisional** time from its calendar. Devices play by it, marked, but it sets no clock. |
| Every voter holds the provisional time | It is confirmed, and clocks are set. Lock comes 250 ms later if every device is on, and else after 2 s. |
| Only a quorum holds it | It is confirmed after 2 s, with the first lock. Until then an older time that turns up still wins. In a stock election, a quorum that has answered the proposal for 2.5 s saves that wait. |
| No quorum holds it | The part plays on, `unlocked`, with the reason `provisional-time`. It locks on that same time when a quorum comes. If it meets a confirmed time first, it takes that one. |
| The leader's cables go dark | Every path to it is withdrawn within milliseconds, and a backup leads 60 ms later. It continues its own estimate, in phase and rate. |
| The leader falls silent | Its last pulse carries its age, so it is dead everywhere at 440 ms, however Announces circulate. |
| The leader's stamps or all its cables go bad | Once none of its links has been good enough for a lock for a second, it says that it is **failing**. A new leader waits until it has led for 3 s, if the noise has stopped. A backup that has had a good link for 2 s then leads, with its last good course. Behind transparent switches a backup that never had one tries once, except on software stamps. In a stock election the failed one takes the lead back after 5 s with a good link, but not if it has failed twice since it started. One that was recovering from noise as another was elected leaves that one in the lead. |
| No grandmaster is left | After 750 ms a switch leads (after 1 s, a device). The plant stays in step, with the reason `no-grandmaster`. It is in `holdover` if it has a quorum, which the usual voters cannot give it, and else `unlocked` after 2.5 s. |
| A grandmaster arrives | It adopts the running time. It leads only if no grandmaster does, and never with a time that has not set its clock and may be over 1 ms or 10 ppm out, unless the acting leader's own is as poor. |
| A source flaps | A deposed leader is ignored unless a quorum went on answering it. A clock that has heard a confirmed time goes back to a provisional leader only for a new pulse. A failing link is avoided for 4 s. |
| `corvane order take-over gm-backup` | That one leads, with the same time, at the next Sync. If the present leader has only just taken over, it first waits for that one to shed a small inherited error. It must be within 2 µs of the leader, or 1 ms with software stamps. Until it is, a native node leaves the order `pending`, and one given at the panel waits for up to 10 s, unless after 1.2 s it meets a new leader that was handed the lead since the order, or up to 0.2 s before. An order that then cannot be obeyed within 1.2 s lapses. |
| `corvane order found` | The leader confirms its provisional time without a quorum, and clocks are set. Nothing locks until a quorum comes. |

`election = "stock"`, which a `ptp_profile` implies, follows other people's clocks, and gives the lead to the best
dataset. Between two leaders of ours, rules 1 to 4 still come first, so a grandmaster adopts the running time before its dataset counts. It displaces a grandmaster of ours only with a good copy of that time, and not while devices are pledged. Wherever our TLVs pass,
a lock under one of ours needs a quorum, as above. Elsewhere each host counts the votes for itself (`stock_vote_collector`). [interop.md](interop.md#behind-boundary-clocks) has its rules,
and says what `locked` means there.

## Ports

Each port is in one of five states. `port_state.hpp` has the table of transitions.

| State | The port | It leaves when |
|---|---|---|
| `disabled` | has no carrier | the carrier comes |
| `pre_master` | hears no better clock, and is silent | its turn comes, or it hears a better clock |
| `master` | sends Announce and Sync | it hears a better clock |
| `slave` | measures that clock, whether or not time comes that way | it no longer hears one |
| `relaying` | does both, behind transparent switches | the better clock stops failing, or another relay is better |

The wait in `pre_master` is zero, except for a device behind switches that forward PTP. There all devices lose their master together, so they take
turns, over 250 ms at most, and the first to speak silences the rest. Where over eight clocks share a port, a follower also sends nothing between its
Delay_Reqs but votes. Where over 64 share one behind a switch that is unaware of PTP, a device sends those by unicast, unless its master is a stock clock.
There the turns come in rounds of 1, 2, 4 and so on, 50 ms apart, and a device that has no time yet takes none.

A fault may lie between a segment's master and only some of its followers. They go on measuring the master. The best of them also serves,
and the rest measure that relay too. One with a good time comes first. One with a poor time serves only if its link to the master cannot carry a [course](#neighbours-behind-a-faulty-path). Only the first 32 devices of a segment offer to relay.

On the leader's own segment, one backup grandmaster always serves so too, and every follower measures it. That needs at most 64 other clocks there, and the show's own election.

`PtpClock::check_invariants` and `Election::check_invariants` run at every decision, in release builds too.

## What a clock says

| State | When |
|---|---|
| `locked` | its leader is a grandmaster, and its bound is within 500 ns |
| `holdover` | its bound is within half a sample |
| `unlocked` | otherwise, and always when no neighbour answers |

The bound is the sum of:

- **noise:** five standard deviations, of all the links' models together;
- **doubt:** half of `uncalibrated` for each link, and what a lengthened round trip may hide;
- **drift:** ½ × `drift_ppb` × (age of the oldest measurement + 0.4 s)², and any jump that an oscillator has just made;
- **dispute:** how far another path disagrees, unless that one is provably at fault;
- what the leader **inherited**, and what a **rival** may have done (below);
- how far the clock still has to slew.

A clock that averages two good paths may take the mean of their bounds. An acting leader claims no narrower a bound than its last under a grandmaster.
Nor do its followers, if that grandmaster was another maker's.

Where a stock master allows fewer Delay_Reqs than it sends Syncs, a Sync alone never moves a link's model. Its distance from the model enters the bound in place of the drift,
which assumes that no new delay cancels heat exactly. A Sync beyond the bound may have queued, so it widens the bound only once an extra exchange or the next Sync agrees. A link's model starts again when either end changes to another kind of stamps.

A first lock waits up to a second until it would last to the next pulse. A lock that has been lost for over a second returns once the bound is under 350 ns, or after 2 s if it will last to the next pulse, and after 5 s in any case.
Holdover returns once the bound is under 7.3 µs, or has been within half a sample for a second. So a recovering clock does not flicker.

The reasons are `no-show-time`, `provisional-time`, `no-source`, `no-majority`, `no-grandmaster`, `legs-disagree`, `slewing` and `bound-too-wide`.

## When two times meet

After a blackout or a long split, two parts of a plant may be milliseconds or hours apart. One time wins the election. The other
part's clocks slew to it, at 2 s for each millisecond. They say `unlocked` and `slewing`, and `slew_left_s` says how long they need.

Sound does not wait for that. The converters run on a **sample clock**. It is the clock, until the best estimate of show time is over
0.5 ms away or the time is provisional. Then it is steered by itself. It never steps. It is **renumbered** by whole milliseconds, which
moves no sample, and it slews the rest within a second. [media.md](media.md#when-two-times-meet) says what each output does.

Nor does sound wait for a clock to be set. Behind a poor path that waits 2 s for each millisecond of its bound, but the device plays after
0.69 s, unlocked, with the reason `provisional-time`.

`corvane order set-clock` sets every clock that is slewing, as a restart would. `corvane order set-clock NODE` sets one. No output
moves, and the clocks lock at once. In a scenario the event is `set-clock`. A device with `mute_when_unlocked` is silent until its clock has arrived or is set.

## Neighbours behind a faulty path

Behind jitter, a delay one way or `kernel` stamps between machines, each node has its own noisy estimate. Outputs that followed those would echo.
So while a node's estimate may be over 5 µs from its leader's, its sample clock keeps a **common course** with every node that accurate links join it to (`sample_clock_sync`).

- The node with the best estimate sets the course. Between near equals it is the lowest identity, which puts switches first.
- It sends the course of its sample clock in a Signaling message, at every change and every pulse. The others pass that on at once, and follow it. A course says when its slew ends.
- If its estimate may be over 100 µs out, and does not prove the sample clock wrong, it slews at only 20 ppm.
- A course lapses after 440 ms, or once its links may have added 5 µs (10 µs, if it would end at a sound link). The next node goes on from where the clocks are.
- For 440 ms after a node's estimate has moved to another time, however near, it takes no course that leads to the former one.
- A node whose links have all become inaccurate steers as gently for 5 s, since late stamps can make a sound link look so.
- Neighbours that come by their first time together each propose a course, and begin on the best about 125 ms later. None with a poor estimate sets its clock until then.
- Where many stamps are bad, a link counts as accurate by the few exchanges that agree with each other (`agreeing_exchanges`). Not on software stamps, which agree only to tens of microseconds.
- A node that is waiting for a better estimate to set its clock by asks for a course. It follows that in silence, as its neighbours do, and begins where they are.
- A node with a good estimate follows nobody, and sends its course only to neighbours that need one, or while it slews. A node that starts meanwhile begins on that slew. A healthy plant sends none.

Clocks, bounds and locks take no part in this.

## Why two islands never both say locked

Count from the last pulse that most voters answered:

| | |
|---|---|
| 500 ms | Their leases run out. No voter answers anyone else sooner, even after a reboot, so no rival has a majority before this. |
| 750 ms | That pulse no longer warrants a lock: 4 µs is added to the bound. |
| 2.5 s | Nor a holdover: the bound is unknown. |

A leader that gains a majority carries the error that it came in with for 250 ms, by when every older lock has run out. If
that error is over 2 µs it carries it for 2 s, by when every older holdover has too. Only then is its time show time.

A successor that takes over during those 2 s goes on with the same wait.

At an ordered handover, the old leader **releases** its voters once it has stood down, so the successor has a quorum within milliseconds. The 750 ms then count from the release,
and a device's pledge lasts at least as long from when it hears of that.

Every device, voter or not, answers such a leader with a **pledge** not to say locked under any other while a lease lasts. If the error is large, it also
pledges not to say holdover without a quorum for 2.5 s. A device behaves so after a power-up too, in case it had pledged. When every device has pledged, the
leader drops a small error at once, and a large one after 250 ms. Until then a clock may rest its lock on what it knew under the old leader, if it is within
500 ns of the new one too.

## Bad stamps

An exchange that is shorter than the link's shortest round trip is ignored. Only eight in a row that agree can lower that, and never below zero.
Each link also learns how much noisier its stamps are than `stamp_noise` says, and widens its bound to match. Devices stay
locked through one bad stamp in 1,000, or five times the declared noise. Noise that starts in mid-show can cost the lock
for a second or two ([bad-stamps](../bad-stamps.md)). A link gives no lock before its fourth exchange, and a sudden change of course stays in the bound until
three more have confirmed it ([swarm-locks](../swarm-locks.md)).

A recording of signed messages does no harm. A clock that is new to a port, or has rebooted, displaces one that is speaking only after
it has answered a challenge. Syncs, Follow_Ups and Delay_Resps must be recent. A Sync is not signed, and [its Follow_Up vouches for it](security.md).

## An outside reference

A grandmaster with `reference = true` has one: modelled GNSS in the sim and the rig, and [`--reference`](interop.md#clocks) on real gear.
It founds show time on it. After that it only changes show time's rate, by 0.4 ppm a second at most, which its followers
allow for in their bounds. A reference gives no lock without a quorum, but islands that each have one stay within 1 µs.

The rate stays within 1 ppm of a **baseline**: the reference's rate when it was first seen, held since by the median of
the grandmaster's oscillator and its two neighbours'. A new leader takes over the old one's baseline.

| When the reference | Show time |
|---|---|
| is lost | keeps its course. An alarm says so. |
| returns, or comes after the founding | approaches it at up to 0.9 ppm, which is 19 minutes for each millisecond. |
| jumps by over 1 µs | keeps its course for a minute, or until the two agree again. |
| runs over 1 ppm from the baseline | keeps its course, and an alarm names `corvane order accept-reference NODE`, which takes a new baseline. |

- A reference that lies about its rate from the very first cannot be told from a crystal that is out, up to 100 ppm.
- If all three oscillators warm by over 1 ppm, a leader with a quorum distrusts an honest reference until it is accepted. A leader without one lets the
  baseline follow, so a lie that creeps in can move an unlocked island further than 1 ppm ([why](../outside-reference.md)).

## Asymmetry

Both ends of a link keep its shortest round trip on disk, and tell each other after a reboot. A longer one is not believed.
That memory begins after eight exchanges (up to 24 under undeclared noise), or as soon as a longer round trip follows three that agreed.
If it holds still for three exchanges, its effect is measured against the oscillators and taken out of the estimate, so outputs stay in step.

**The bound takes no credit for that,** even if the delay came the same both ways. It could pass to one direction while an oscillator warms, and no stamp would show it
([why](../bugs/bug-heat-hides-a-turning-delay.md)). So the bound grows as if the link were not being measured, until it covers the whole delay lying either way.
A clock with another good path uses that, and stays locked. One with none says `holdover` within a second, and `unlocked` after about 7 s if the delay is over 10 µs. It plays on.
The `round-trip` alarm is raised, and the lock returns when the delay ends or is accepted. A delay that is smaller than the stamps' noise enters the bound within seconds, as it stands out of their average.

**Every link is held to its `length_m`**, from its first exchange. Half of any round trip beyond that enters the bound, and half of the whole
if it is over 4 µs beyond. The default length is 10 m, and about 60 m more fit in a lock.
`kernel` stamps may add what the node measured of its host's kernel at power-up, each way, and 700 ns at most, unless the show is `surveyed` or the link goes through a transparent switch.
Through transparent switches, a clock whose show does not place its master asks that master for the lengths (`cabling_query`). If neither knows the other, no length counts. So a distant house grandmaster needs `accept-cable`.
Where the show does not describe its transparent switches, only the host's and the grandmaster's `length_m` count. Add the trunks to the host's, or accept the path.

**A path that another has proved wrong** for a second keeps that error in its bound when the other is lost, and through a restart. That ends when the path's
delay falls by as much, when a good path agrees with it again, or at an `accept-cable` on that port.

**A round trip that is too long for its cable, or that grew while it was not being measured,** may be a longer cable or a delay one way. Half the growth enters the
bound until the crew accepts it. The `round-trip` alarm gives the command, such as `corvane order accept-cable amp-3 --port 1`. With no controller, `kill -USR1` on a `corvane` node accepts all its cables. Do not send that to a program that uses the library, which it would end.
Either end may be told. It accepts the round trip of that moment, in place of the `length_m`, so the order does nothing for a neighbour that does not answer.
Behind transparent switches it covers the way to the present master. It passes to a [measured backup](#ports), if the two clocks' ways to the leader account for the whole growth. At another
`venue` all round trips and acceptances are forgotten, and the lengths count again. Two ends share their memories only while they name the same venue.
While they do not, each doubts a round trip that is longer than the other remembers.

## Switches

`ptp` on a switch, or in `[defaults.switch]`, says what it does with PTP. The kinds may be mixed.

| | It | Error under 50 µs of queueing | Best state |
|---|---|---|---|
| `boundary` | follows on one port and serves the others | 15 ns | `locked` |
| `transparent` | forwards, and reports how long each message stayed (`transparent_clock`) | 16 ns | `locked` |
| `unaware` | floods it like any other frame | 3 µs with the delay filter, 15 µs without | `holdover` |

A clock is told by the show how many switches forward PTP between it and another, and allows for each one's stamps and
`uncalibrated`. Behind an unaware switch even the shortest round trip may be all one way, so half of it enters the bound.
In a plant of club's size the bound is often too wide even for holdover.

Only a boundary clock keeps time and has a status. A transparent one is two-step: it drops one-step Syncs, and vouches for
nothing that stayed over 3 ms. An unaware one sends every clock's messages to every other, which suits tens, not hundreds.
`bench/clocks` compares them all: see [switch-kinds](../switch-kinds.md) and
[servos](../servos.md).

## Kernel stamps

With `--timestamps kernel` the rig times PTP by the kernel's stamps of its real datagrams ([rig.md](../../lab/rig/README.md#kernel-stamps)).
They are only ever late, by 110 ns as a rule and 550 once in a thousand. So a link uses the `lucky` filter: an exchange counts for less the further its
round trip is above the shortest, or only by its quicker way, and for nothing beyond 800 ns. An excess that lasts 4 s enters the bound, as do 5 ns a
link for unlike cores. The servo is looser, as if `wander_ppb` were 12. Heat is slower to show in this noise: at 250 ppb a
second a device stays honest but drops to holdover now and then. They need boundary clocks: through a transparent one,
the bound is as wide as through an unaware one.

Stamps between deployed machines come from [a trunk's probes](../../docs/design/trunks.md#time).

## Limits

- **An asymmetry that fits in a cable's declared length** is not seen if it is there in the link's first second at a venue, or comes
  while both its ends lose their disks. So do not overstate a length. Under `kernel` stamps, so can as much as the host has become quicker since the node's power-up, unless the show is **`surveyed`**. If it sets the legs apart, devices with both legs notice. `calibration` removes it.
- **Through a transparent switch** the declared lengths always count, since two clocks may first meet there in mid-show.
  Declare them: each 10 m too few adds 49 ns to the bound.
- **Heat** faster than `drift_ppb` is seen one pulse late, and nothing can see it sooner. A jump of 8 ppm is 1 µs by
  then, and breaks `time` for that moment; no sound is lost. A scenario gets a jump only by asking for `ramp = "0s"`.
- **A delay both ways** looks like a delay one way. A clock with no other path has no lock until it is gone or accepted.
- **A `grace`** adds itself to the leader's and the link's timeouts, the lease and both warrants, and so to each takeover and cold
  start. At 750 ms every takeover passes through holdover, and a late founding followed by a takeover
  [can break `status`](../crowded-hosts.md#2-the-clocks-had-no-slack-to-match-the-latency). All clocks must have the same.
- **While any device is off, a deep plant passes through holdover** at a takeover: for up to 0.3 s behind ten switches, and now and then for 0.1 s in the club.
  So does any plant under `kernel` stamps. With every device on, a few may still do so for up to 50 ms.
- **Behind a transparent switch, a device relays time only while it finds the master faulty too.** A change of relay
  can cost its followers the lock for half a second.
- **Behind transparent switches a takeover costs the lock** for up to a second, part of it `unlocked`, if devices have not [measured that backup](#ports). No sound is lost.
- **Two boxes with one name** both vote if one is in a part where no clock has ever heard of the other, as in a first night that starts split. That part locks only if it has a controller of its own, or the show has none. In a show with over 16 voters
  no holders are kept: there a copy votes unless it is cabled to another boundary clock of ours than that of its place, and a spare needs its place's cables or a `declare-off`.
- **An island that goes back wholly to an earlier show** with other voters locks by itself. Every disk there must be from before a `show reset`; or else empty, with a file that names no controller, or a controller on an empty store.
- **Behind transparent switches, a leader whose stamps are bad from the start** is replaced only once the backup has set its clock, and the others then slew. Noise on every link can move the lead.
- **Behind other makers' boundary clocks, or under their grandmasters,** a part without most voters stays in `holdover` for as long as it has a grandmaster. A takeover costs the lock for about 0.6 s more.
- A path holds 38 clocks, and a ballot 6,000 voters. Over about 5,700 devices there is no room for pledges.
