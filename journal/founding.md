# A second founding, and other things that the swarm left open

The 6 s wait that this page chose has since been [removed](few-voters.md).

## The problem

Seeds 712180 and 721682 broke `play`. Most of the plant lost power and founded a new time 0.6 s after it came back, while
a device behind a cut still had the old one. They were 4 ms apart, at a latency of 4 ms. We had called that a limit.

## What no design can do

Take two nights. On both, all but one device lose power and come back. On the first, that device is dead. On the second it
is alive behind a cut. The rest see the same, so they must do the same, and on the first night `status` makes them lock
within 10 s. Nothing that they kept says how long the power was off but a calendar, so their time is as wrong as that is.

On the second night the cut then heals. Both sides are in service, so `slew` lets neither step. If the receiver is ahead by
more than the latency, each sample is due before it has been captured, until the two have slewed together. So with a cut
that outlasts the 10 s, and a calendar that is out by more than the latency, one of `status`, `slew` and `play` must break.
We break `play`, for that one device, and it says why.

## What can be done

That argument gives the survivor 10 s, and we had given it 0.6.

| Option | |
|---|---|
| Keep show time less the calendar on disk | Not built. A calendar's error is new at each power-up, and a scenario may make it hours. |
| Wait only if a disk remembers an earlier show | Not built. An empty disk looks like a first power-up. |
| **Found at once when every voter answers, and else after 6 s** | Both seeds hold. A whole plant starts as fast as before, and one with a voter missing locks 6 s later. |

Each voter times the wait from the first proposal that it hears, and says in its ballot when it is over. We first timed it
from when a proposal had most of the votes. In seed 4005246, one of 6,000, three grandmasters split them for over 5 s before
that, and `status` broke. The price is that voters which have long been waiting for a majority do not wait again.

We expected a whole plant not to notice. But towers then took over 5 s in one cold start of three. Links that changed
direction as the two proposals met had missed exchanges, so each end thought the other's path a failing one, and the far
end went on proposing. A majority had hidden that. Now all rally to a proposal that most voters answer: 2.78 to 3.32 s in
24 seeds, where it had been about 2.75.

The wait is the 6.04 s that three-nights reports as its slowest start: the whole site loses power while the stage boxes are off. We
looked again for a way to have it play within 5 s, and kept it. A disk could say that those voters had been silent for hours, but a
device that has long been behind a cut is silent too, and is the very one that the wait protects. Sound on a provisional time would need a
step to leave it. A wait of 4 s would lose the survivor of a 7 s cut, which a test demands. The crew can skip it, with `corvane fault found` or `voter = false`.

## A delay that was there before the first exchange

Harsh seed 179 broke `time` by 271 µs. Two clocks behind transparent switches first met under a one-way delay of 542 µs. We
called that unseeable and took such delays out of the swarm, which was wrong: it is 55 km of cable that the show does not
declare. Each clock is now told the declared round trip to every other that it can meet through a switch, and half of any
excess enters the bound. The delays are back, with those from power-up that had never been in.

On a plain link the same is a choice, `surveyed`. By default it would keep a plant out of lock for a fibre whose length
nobody wrote down, or for a delay both ways, and `status` allows neither.

The outside audit has since met that limit (F23), and we weighed the default again. A delay of 50 µs one way came while both
ends of a link were off. Behind it lay an island that had lost its majority, and so had no time of its own to compare. It locked
25 µs out. To those clocks the night was the same as one with 25 µs both ways, in which they must lock, so no rule keeps both `time`
and `status` there. With `surveyed` the night holds, and the guide now tells crews to measure their cables and set it.

## Lock through a takeover, on kernel stamps

All 25 of club's devices passed through holdover for 0.3 s. At its widest the bound was about 690 ns: 345 of drift, 275 of
noise and 70 of doubt, counted from the old leader to the new and on to the device, for 775 ms. Neither cure is enough alone:

| | Bound when it ends, from those terms |
|---|---|
| The leader drops what it inherited once every device has pledged, at 520 ms | 528 ns |
| A clock counts along its own old path, and separately to the new leader | 528 ns |
| **Both** | about 400 ns |

One takeover of the first twenty still cost every lock. A leader had died in mid-pulse, the pulse before came round again by a longer
path, and clocks took its older warrant in place of the one that they had. They now keep the later.

## The bound that fell short

In seed 2005577 a device was 585 ns out and said 500, just after a reboot under jitter. Until a link's rate is known a round
trip is uncertain by 240 ns either way. We gave it the benefit of that doubt, and so took a delayed sample at full weight,
and a rate from it. What the slack may hide now enters the sample's variance.

## A leader with a poor guess

In seed 4101977 a switch had held its clock on course for 13 s against a path that might hide 38 ms. Then it took the lead,
and served that path's estimate, so the whole plant had over a minute of slewing ahead. A leader now serves the course that it kept.

## Copies of copies

`duplicate` and `replay` on all twelve links of towers make 3¹² copies of each frame. The sim managed 0.3 s in 12 s.
Now a cable makes at most eight copies of one frame in a second, so they add and do not multiply: 3 s of it
takes 32 s of one core, and every promise holds. Marking a copy would have been cheaper, but the mark would not cross a
transparent switch or the rig's cables.

## A flap in step with the pulses

One seed of 10,000 fresh ones, 6108798, broke `rejoin`. A rack's red cable flapped every 124.9 ms, and the rack said that it had
no source, though its blue cable was sound. Our reading is that each flap swapped the roles on the blue link, so that neither
end was serving as its pulse came. A port that begins to serve a link with no exchange for two intervals now sends a Sync at
once. With the flap moved through 25 phases, the rack lost its source in 16 before, and in none after.
