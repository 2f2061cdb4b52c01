# A card's stamps, when the card fails

A leg asked for its card's clock once, at its start. Public reports show drivers that register the clock only when the interface is opened, register a new one at each
`ifup`, take 220 µs to read it, or leave messages unstamped. On a model of each, an installed node never locked, lost its time for good, or was silent, and gave no cause.

`LegStamper` now has one state for each leg, and the kernel's stamps stand in for all but `card`.

| Question | Options | Chosen |
|---|---|---|
| How to notice a clock that comes or is renumbered | only at link-up, as ptp4l does; or ask every 2 s as well | Both, on a thread of its own. The question takes a lock that the other card's reset may hold. A veth is not asked again. |
| Whether to set the card's stamping each time | always; or only when it reads as off | Always at link-up and when stamps stop. Otherwise only if off, since some drivers reset the link. |
| How to notice that stamps are back | go back to the card now and then; or watch while using the kernel's | Watch. Arrivals carry both stamps. One departure a second asks for both, and a driver may then give neither. |
| A clock that is slow to read | keep the card, with half the reading in the bound; or the kernel's | The card up to 50 µs. That limit is a judgement: no real card was measured. |
| A clock that becomes slow | the window at its opening, as before; or the third widest of the last 16 | The latter, and a wider reading is not used. With the first, 17 of 100 seeds failed. |

The slow clock had been taken for a stepping one, because any change over 5 µs was a step. The two readings' windows now count too.

When either end's stamps change kind, the link's model starts again. Otherwise a model that was made from biased stamps would keep their error under the new, narrow bound.
The random test did not catch that being left out, so it has a test of its own.

## The random test

Three clocks with modelled cards take up to twelve faults on either leg or both, on virtual time. At every step, any two must be within the sum of their bounds. All must be locked 10 s
after the last event, and stay so for 2 s. 1,500 seeds passed.

At first 4 of 100 failed that last part, and we suspected the return to the card. But 5 of 100 failed with no fault at all: the model's heat of 50 ppb a second takes a bound
over 500 ns for a moment now and then. The heat now ends with the last event.

## The alarm

A leg that has its carrier and no exchange for 4 s raises `no-time`. Behind our own boundary clocks that already showed as a cut cable, but behind other switches it showed as nothing.
It is left out where a break on that network, or a clock that is adrift on both, already says it. A leg on which some other clock answers, with no grandmaster behind it, still raises none.
