# The console, and alarms by cause

## How a controller can know a cause

**The problem.** Devices already reported their routes once a second, and counted as unreachable after 3.5 s. That cannot
name a cable within 2 s. Switches and grandmasters said nothing, so there was no clock tree and no measured load. Worse,
from the controller's side a cut uplink and a dead switch are the same silence.

**What we chose.** Every clock sends a small bulletin twice a second that says, for each port, whether PTP still makes the
round trip. PTP tests each cable eight times a second anyway, so a silent cut needs no new probe. The useful witness turned
out to be the *device*: it reports its blue port over red, so it can say that the switch beyond a cut is alive. An inner
switch has no devices, and there the routes that only pass through it decide.

Inference from silence alone is there too, for switches that send no bulletins. It needs three missed bulletins (1.6 s)
where a port's word needs 0.7 s, and it cannot tell the cable from the switch.

| From the cut to its name on the page (rig, Chromium) | |
|---|---|
| the browser test's show, a leaf's uplink, two runs | 0.85 and 0.86 s |
| club, a leaf's uplink, two runs | 0.80 and 0.81 s |
| Stenholt, an inner switch's uplink: one alarm for 97 routes | 1.63 s |

Loss and delay trip no port. They are placed on the cable that the sick routes share and the healthy ones do not.

## What the screenshots showed and the tests had not

The first twenty alarm tests passed at once, but none mixed loss with a cut. Every view was then looked at on club and on
Stenholt, healthy and with four faults together.

| Seen | Why | Now |
|---|---|---|
| Loss on `foh-red.up` was blamed on `stage-red.up`, twice over. | What both legs missed was set aside as a gap. With blue cut that was all of red's loss, so those routes cleared the guilty cable. | A broken leg is no company. It has a test. |
| Skew warnings came and went on a healthy rig. | They used each second's *worst* packet, which on a busy host is 2 to 4 ms either way. Asking for three seconds in a row did not help. | Receivers also report the mean, which was within about 1 ms on the same host. |
| PROTECTED, while 479 clocks were still unlocked. | The verdict waited with the alarm, which takes 1.2 s to be sure of a cause. | The verdict does not wait. |
| PROTECTED, above a site full of failing devices. | The clocks on the page were a second older than the verdict. | Devices are marked from alarms and routes, and a new verdict fetches the rest at once. |
| A green tick on a route that lost 4% of red, and on one with gaps. | "Acknowledged" asks only that both legs arrive. | The monitor's judgement overrides it. |
| A black thumbnail. | One bulletin in four had a picture, and polling missed them. | The controller keeps the last. |
| At full size: an empty matrix, a failing route among a hundred, a faulty zone below the fold. | | "Only patched", ailing routes first, and a strip of zones. |

A second look, with `tools/screenshots`, took in a tablet (820 by 1180) and report.html too.

| Seen | Now |
|---|---|
| A dead stage box and the two desks that it silenced had the same mark. | The fault is filled in and says what it is. Its victims are outlined. In a zone of tiles it is named, since a tablet cannot hover. |
| A sender behind a cut was "well". | It is unprotected, and its cable says "beyond a break". |
| Three alarms filled a third of the screen, and "1 more alarm" hid a dead grandmaster. | One line each. Beside PROTECTED, a warning is named and not counted. |
| Every night began with six seconds of FAILING, and no alarm to say why. | The first verdict waits up to 1.5 s for a cause. The sim test of a healthy show had only looked at its ends. |
| On a tablet a route's blue counters, margin and gaps were off the screen. | The list of devices makes way. |
| "One network is losing its packets." | It says which. |
| A skew of 6.32 ms beside a tick, with a window of 2. It was one second's worst packet, on a busy host. | The mean, with the peak below it. |
| A thousand bright green crosspoints, and two failing routes to be found among them. | Healthy ones are dim, and there is "Only ailing". An opened receiver says what feeds each output. |
| The one clock that was not locked came last in a tree of 130 lines. | It is named beside the count. |
| Another maker's stream could be playing and have no crosspoint. | It has a column. |
| With the standby controller dead: "all 9 well". The fail-over test found this. | A warning, from its switches' link lights. |
| report.html said "No promise broke" in green, over 5,358 missed packets. | Its second line says who had gaps, and the longest. |
| `corvane status` counted lost packets and never said what was broken. It called the controller "unlocked". | It opens with the verdict and the alarms. |

## Following the lead

A page knew only the controller that served it, so after a fail-over it said "No contact" for as long as that one was dead.

| Option | Why, or why not |
|---|---|
| load the new leader's page | loses the undo list and any change under way, and the token would travel in the address |
| learn the others from etcd | a leader does not read etcd while it leads, and a read that waits on a dead member would hold up its commits |
| **keep the page, and ask the others across origins** | chosen. It costs a list (`--peers`) and an exception to the rule against other sites' pages |

Only the last was built. It showed a wrong answer too: a change that was retried at a deposed leader got a redirection,
which the page called "not acknowledged" although it might have been made. Now it is sent on under the same id.

## Choices made without a race

- **Polling, not a stream.** A browser gives one server six connections, which five tabs with a stream each would nearly use
  up, and `EventSource` cannot send a token. With polling, staleness and reconnection need no code of their own.
- **Meters on demand.** Peaks mean reading every sample of two million packets a second. A device does it for 3 s after
  somebody asks. Its first reading used to allocate. The room is now made when the route is patched, and a test counts allocations.
- **A canvas for the matrix.** Stenholt has a quarter of a million crosspoints before any channel is opened.

## On Stenholt

`bench/console`, with five Chromiums on four cores and no GPU. The machine was shared with compilers and simulators (a
load of 60 and more on 32 cores), and the plant, which asks for 24 cores, had 20.

| | |
|---|---|
| a usable page, from an empty cache, five views | 0.36 to 0.81 s |
| a frame while the open matrix scrolls | 16.7 ms median, 16.8 ms worst |
| the controller, with no console and with five | 0.04 and 0.09 cores |
| gaps, in 10 s with none and over 30 s with five | 0 and 4 packets; the host stalled for 53 ms |

So "no gap" is not shown. That run did not record where its four packets went, and the benchmark now does. Four further
runs, one of them on 24 cores, never reached their measurement: with no console open the plant was already overloaded on
the shared host. Their alarms included cut cables, which is how a link looks when PTP cannot get through it.

Three more runs, on a Xeon of 32 virtual cores: 28 for the plant, which keeps about 19 busy there, and 4 for the browsers.
Compilers were held back, but other work was not.

| Other tasks running | No console, 10 s | Five consoles | Usable page | Controller | Matrix frame |
|---|---|---|---|---|---|
| 16 | no gap | 165,680 packets of gaps in 46 s | 0.91 to 2.80 s | 0.22 cores | 33 ms median |
| 14 | 920 packets, and 19 s to be protected | 138,024 in 33 s | 0.91 to 1.63 s | 0.23 cores | 16.7 ms median |
| 9 | failing, so never measured | | | | |

Nearly every gap was an `overrun`, and in the second run most were at desks and vision mixers, metered or not. The host's pause
every 120 s may explain one burst of the first run's six, and fell in neither of the other runs' gaps. `tools/screenshots`, with
one browser, had shown no gaps alarm in 40 s shortly before the first.

"No gap" is still not shown, and the gaps were far worse with the browsers than without. Our guess is that five Chromiums
drawing in software take what little this host had to spare, but it is only a guess. To test it, the benchmark now ends by
closing the browsers and sending their requests alone. The second run was stopped for time during that stretch, and the third
never reached it. This wants a machine that holds Stenholt with room to spare, or browsers on another.
