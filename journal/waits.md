# The silence before a route begins

**Problem.** Only a running route counted gaps. So two silences had no report: a device's wait of up to 1 s for its table, which broke `gaps` in Stenholt
([the start](wake-chain.md#the-start)), and a route's wait for a backup that had only just started while its first source was cut off.

**Choice.** Both are gaps with a cause of their own, `waiting`, reported once the route has begun.

- The table's wait counts from 500 ms after the first show time, which is when the checker has always owed a route. It goes under the first route that the output plays.
  An output that gained its route by a request or a cue after that moment has not waited.
- A route that begins with its backup's very first packet reports its wait, unless the first source proves to have only just started too. That is known at its first packet, or after 200 ms.
  So two desks that start together still cost no gap, and nor does a spare desk that is off.

| Option | Why not |
|---|---|
| Begin the route in the past, so that it counts the wait as lost | The evidence would say that a route ran before anybody had asked for it, or before a stale table was marked. The checker would have had to ease `play`, and the crew would read "lost on both networks". |
| Report the wait only if a controller has been heard | A controller that is overloaded looks like one that is off. |
| Report only waits of over 800 ms, where the checker begins to complain | A wait of 700 ms has 200 owed packets, and none would be reported. |

**Cost.** A rack that starts with no controller now logs a gap of 0.5 s, and a first night with a box off logs about 0.25 s. Both silences were always there.
`play` is judged exactly as before. A power cut during the wait still leaves no report, since the device never learned its routes.

**Tests.** `test_waits.py`. Before the change, 4 of 25 nights with a late table broke `gaps`, and 2 of 17 with a prompt one. None does now.

## Two random nights

| Seed | Cause | Fix |
|---|---|---|
| 61240097 | A sender changed its stream's id while a route waited. Its next packet said that it was the first, so the refused ones before it were no gap. | A wait in which packets were refused is a gap. |
| 4410034 | An armed removal was near, so the receiver left the stream of a route that it had yet to begin, and joined it again as it began. | It stays joined until that table has been patched. |
| 340006924 | A false alarm. A route that waited through a long freeze began before packets that the checker had judged as having no route. | The checker counts those as gaps, which must be reported once. |
