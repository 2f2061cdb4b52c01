# A delay both ways

The lock that this page argues for [could be false, and is withdrawn](bugs/bug-heat-hides-a-turning-delay.md#the-fix).

## The problem

`status` excuses a path with faulted *asymmetry*. The checker excused any delay, and the product needed that: a step cost
about 150 ns of bound on each link, and a ramp cost whatever heat could have done meanwhile, which is microseconds.

## What can be known

Four stamps give a round trip and an offset. A delay one way moves the offset by half of itself, and so does heat. So a
delay both ways looks like a delay one way, plus a heat that mirrors it. That heat would have to begin and end with the
delay and match it at every exchange, and we accept that it does not. What is left is wander, which grows as time to the
power of 1.5: 170 ns at five deviations after 10 s. A slower ramp, or one that came while nobody measured, cannot be told.
`time` matters more than `status`, so there the clock stays unlocked, and the checker still excuses it.

## What we tried

Fifty nights, with the delay on every link of club and of towers: 260 ns to 2 ms, at once or over 0.1, 2 or 10 s.

| | Nights that broke `status` |
|---|---|
| Charge wander alone if the offset kept its course, and take the skew from one sample | 9 |
| From the mean of three | 5 |
| **And keep the doubt from before the ramp**, which stray samples had overwritten | **4** |

The four are ramps of 10 s: three on towers, where eleven links' wander is more than a lock allows, and one on club, for
half a device-second. No bound fell short. We did not try calling the skew zero when it is nearly so. That would lock them,
and would lie about 1 ms down and 1.0003 ms up.

We came back to those. With 2 ms on every link of towers, two seeds each:

| Ramp | Widest bound afterwards | Worst true spread | `status` |
|---|---|---|---|
| none (one seed) | 465 ns | 62 ns | held |
| 3 s | 500 ns | 92 ns | held |
| 5 s | 706 ns | 116 ns | **broken** |
| 10 s | 1,133 ns | 122 ns | **broken** |

So the clocks are right, and say `holdover` because they cannot show it. By calculation, a link that coasts for 10 s is uncertain by
39 ns at best, and by 25 if the rate after the ramp were used too. Five deviations of that, over eleven links, is 415 ns, and the rest of
the bound does not fit in what is left. Most of it cancels along the chain, since each switch's wander enters two links with opposite signs. To claim
that, each link would have to tell the next over what time it coasted and how its filter stood. That was not built, and `status` stays broken there.

The gate must allow for the ramp itself, since a Sync and its answer pass at different moments: 2 ms in a second tilts
the offset by 2 µs. So a link is not sound until the ramp is over.

## The other allowances

A handover restarted the 10 s of `status`. We first made it excuse nothing. The swarm passed 1,500 seeds, but a handover
in a plant that had been calm for 10 s broke it, even behind three switches: the new leader carries what it inherited
for 750 ms, and its followers pass through holdover for up to 0.3 s. The promise allows that. It now excuses 2 s.

Any fault restarted the 2 s of `election`. Now only one that changes a clock's choice does. The swarm's slowest election
was then 1.76 s, and nothing broke.
