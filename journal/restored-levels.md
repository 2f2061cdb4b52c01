# A restore that changes a source and a level at once

## The problem

Mispatch a delay tower, mute it, and restore. The recording had 304 ms of the wrong feed at full level. A level is ramped
as samples fire, but a route is cut at a stamp, which fires after the latency and the delay. So the unmute came first.
The other way round, a route that was restored onto a muted output sounded for the last 6 ms of the mute's ramp, from -4 dB.
The checker saw neither, since it judges levels and routes apart.

## Options

| | Result |
|---|---|
| Ramp when the stamp fires | Not built. A falling ramp still sounds the new source, and a stall of the control thread lets it through. |
| Keep the lower of the table's two levels, from the cue's arming until the old source has played out | Nothing leaked. But 2 nights in 150 of `swarm --outputs --restores` failed: a receiver that ran a backlog in one turn kept a level that had never been heard. |
| **The same, from the level that is being heard.** What falls does so at the arming, and what rises waits | Chosen. Both nights pass. |

It touches only outputs whose source and level both change. Such an output falls about 200 ms early, and the restore's acknowledgement waits for its delay.
`tests/blackbox/test_show_day.py` judges it by the sound.
