# "May I unplug this?"

A crew that pulls a red cable while blue is already broken silences the PA. The answer must come from the controller, since installed nodes have nothing else, and a controller sees only part of a broken plant.

## What is broken now?

| Source | Why not, or why |
|---|---|
| The rig's list of injected faults | Exact, and no use on real gear. |
| The alarms' breaks | PTP is their probe. They call a cable cut though media still crosses it one way, and miss a cut of media alone. |
| **Each route's own counters, then the breaks** | The receiver knows which legs arrive. A break overrules it only while the counters lag (2.5 s), or if a link light is off. |

Clocks reuse the model behind `corvane plan`: which parts keep a grandmaster and a quorum. That decides routes too, where a receiver mutes when unlocked.

A receiver that the controller cannot hear may be dead, or playing on an island. Either guess would sometimes be wrong, so there is a third answer, `uncertain`.

## A thousand plants

`WHAT_IF_PLANTS=1000 build/tests/alarms_test` draws unlike red and blue trees, with backup sources and receivers that mute. It injects one to three faults, asks about one or two more, injects those, and reads what the converters fired.
The faults are cuts (silent, dark, one way, or of one class), power cuts and freezes, of nodes, zones and whole networks. Where the first faults leave the controller with no answer, others are drawn.

| | |
|---|---|
| Plants, and those in which a route went silent | 1,000 and 448 |
| Routes that went silent | 1,451 |
| named as silent | 1,421 |
| named as uncertain | 30, in 19 plants |
| not named | 0 |
| Named as silent, and played on | 0 |
| Named as uncertain in all | 294, in 161 plants |
| Clocks that unlocked, and those named as unlocked | 1,079 and 1,015. The rest were uncertain or unheard, and none was named wrongly |

So it is exact wherever the controller can see, and not beyond. Two plants found mistakes on the way:

- **86.** A grandmaster had lost its red cable, and its blue one lay beyond a cut. The alarm says that it is lost, and the forecast believed that. It was well, and took over. A link that nobody reports on now counts as unknown, whatever an alarm supposes.
- **401.** A lock rested on unknown links, so the worst case was "unlocked" both before and after, and nothing seemed to get worse. The worst case is now compared with the best.

## A zone without power

It was an alarm for each trunk, or for each box if the switches ran on. Waiting until its hosts are silent would be too late: a link light goes off at once, and its alarm is raised before a report has been missed.
So a node counts as out as soon as every way to it is dark. A light that is still on rules out a power cut. Nothing tells one from both trunks being pulled, and the title says so.

## Shelving

It is one memo in the store. It runs on the controller's calendar, because the lack of show time is itself an alarm. At first it also remembered the switch that a cut's alarm suspects. A restarted controller suspects more, and so brought the alarm back.

## The map

Drawing 1,200 host cables was not tried. Each rack is a row, with the two trees at its sides and its hosts as tiles. Stenholt takes about 1,000 pixels.

## How soon a patch shows

By the timers alone it took up to 350 ms in the matrix (a survey, then a poll), and 700 ms on a device's page. The digest that the page polls now changes with the request itself, and is polled every 75 ms. Those two were not timed apart.

All figures are single runs, on 32 cores with a load of 60 to 300, drawing in software. For a desk of 170 routes in a small plant:

| Change | Processor time for each reading of the meters | Median until a patch shows on its page |
|---|---|---|
| The page asks for its device again at once | 104 ms | 452 ms |
| Only meters in sight are redrawn, and never the table | 33 ms | 395 ms |
| Rows come from `/routes`, and unchanged ones are kept | 31 ms | 179 ms |

The first was a wrong guess: that answer comes from the last survey, so asking sooner fetched the old patch.
`WALL_CLOCK=1 bench/console --patches 20` then gave, on Stenholt:

| | Median | Worst | Over 200 ms |
|---|---|---|---|
| The matrix | 143 ms | 245 ms | 2 of 20 |
| The desk's page, with its meters | 191 ms | 404 ms | 9 of 20 |

The aim of 200 ms is met by the medians only. It has not been run on a machine to itself.
