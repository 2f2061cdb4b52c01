# The console on Stenholt and through a takeover, and where its waiting changes go

## What was done

All of Stenholt ran with `--narrow --lockstep`: 600 devices, 1,740 routes, and two controllers on etcd. The host was crowded, so show time passed at about a tenth of real time. Chromium had 1440 by 900, and then 390 by 720. This says nothing about speed.

The steps were: cut `field-blue.up`; kill an amplifier beyond it; mute its zone; kill the leader while that mute was pending; open a new tab; kill all three grandmasters. Overview, Alarms, Patch, Clocks, Map and Outputs were read from screenshots along the way.

The verdict named the dead amplifier ahead of the cut. Through the takeover the page read Standby, then Unknown for 1.8 s, and then Failing with the same counts. The mute stayed listed as waiting, also in the new tab.

| Wrong | Mended by |
|---|---|
| A long show's name wrapped the header, so a new count or scene could move every control. | The name gives way. |
| A reply that names many racks took three lines, and pushed the matrix and the rows down. | It scrolls in a box of fixed height. |
| On the map, a dead box's name was squeezed to a few letters a line. | The names take a line of their own. |
| On a phone, one waiting change took a fifth of the screen. | Smaller type, and a quarter of the screen at most. |

Seen and left:

- Just after the cut, 973 routes were counted on one network, and then 813. It is not traced.
- A new leader dates each standing alarm from its own start, and its show log lacks the old leader's alarms.
- Alarms of one severity are ordered by cause. So one dead amplifier still led the verdict when 599 clocks had unlocked.

## Where waiting changes go

The manual had them above every view. That was bearable while only a rare edit of the show appeared there. Now any client's pending change does, at a moment that the operator does not choose.

| Option | Result |
|---|---|
| Above the view | Each notice moves every row down by about one row, and the next row's Mute comes under the finger. |
| Over the top of the view | It covers *Mute all*. |
| Above, and scroll the view to match | It fails when the view is too short to scroll. |
| Beneath the view (chosen) | Nothing that hangs from the top moves. |

A page finds other clients' changes by following the log. A filter for pending entries in the API would be simpler for it, but the controller's thread would then go through 10,000 entries a second for each open page.

## Wrong guesses about the alarms

- The first fix excused a route for 4.5 s after either end had been found lost. When a zone is cut off, some of its boxes seem lost for one survey, as their last reports and their switch's grow old in turn. All 25 routes were then "failing" again. Only a loss that lasted has an aftermath.
- Nor is every lost box dead. One whose red link light is on, beyond a cut in blue, comes back when blue is mended, so that cut is still blamed. An older test of shelving caught this.
- The same moment could raise "Zone has lost power". A zone now needs a break that a node outside it can see.

## The Undo test that failed under load

Its failure was not reproduced: the console's tests passed at a load of over 150 on 32 cores. By reading, `test_console.py` left the page its usual limits in real time. A stall of 2 s disables Undo between the test's look and its click, and one of 4 s makes Undo answer "not sent". Its page is now as patient as those of the other modules, but for the one test that is about those limits.
