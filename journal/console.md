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

## Choices made without a race

- **Polling, not a stream.** A browser gives one server six connections, which five tabs with a stream each would nearly use
  up, and `EventSource` cannot send a token. With polling, staleness and reconnection need no code of their own.
- **Meters on demand.** Peaks mean reading every sample of two million packets a second. A device does it for 3 s after
  somebody asks. Its first reading allocates, from heap that was touched at start-up: an exception to the media path's rule.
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
the shared host. Their alarms included cut cables, which is how a link looks when PTP cannot get through it. This wants
repeating on a quiet machine.
