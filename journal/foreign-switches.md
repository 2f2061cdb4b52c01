# Alarms behind other people's switches

**The problem.** On real gear no switch is ours, yet a show had to describe its switches, and the alarms took the description
at its word. A host whose PTP went unanswered by "its" boundary clock had a cut cable. Under another maker's grandmaster there was
"no grandmaster". With software timestamps, which can never lock, "Uncertain time" stood all night and the verdict was often Failing.

## A show without switches

| Option | Why not, or why |
|---|---|
| Hosts with no links at all | Over 70 files index `links` or a node's `ports`: the plan, the simulator, admission, the checker. |
| **One stand-in switch for each network, marked `undescribed`** | The loader adds it and the export leaves it out. All else works unchanged, rehearsals too. |

The stand-in is a boundary clock in a stock election, and otherwise `unaware`. `transparent` would let clocks with hardware
stamps say locked through queues that nobody corrects. It gives no cable lengths, or every real trunk would be a grown round trip.

The price is in the simulator. With 604 devices, 4 s took 2.6 s behind a boundary clock; behind an unaware switch, where every host hears
every other, 1.6 s had taken 100 s when it was stopped.

## What an alarm may claim

- A PTP answer speaks for a cable only if the switch at its end has ever sent a report. No new setting was needed.
- In an undescribed network one failed switch darkens many links. So there is one `path-down` alarm for each network, which names
  hosts and link lights and no cable. Two hosts that the controller cannot reach may still reach each other, so a route counts
  as affected only if its own counters say so.

## Clocks that can never lock

An alarm that cannot be cleared teaches a crew to ignore alarms. Dropping it would hide that alignment is not assured.
So a clock that follows the leader as well as its stamps allow gives a standing *note* with the widest bound, and a bound over
250 µs is still an alarm. The clock itself still says `unlocked` or `holdover`.

A first idea was to excuse only `holdover`. On veth pairs the bound is already about 10 µs, which is that state's limit, so the
alarm would have come and gone all night.

On a busy machine, over a minute, the widest bound of six nodes on kernel bridges fell from 25.5 to 17.6 µs. A device claimed 63 µs at worst.
