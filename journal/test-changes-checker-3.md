# Review of three changes to the checker

By a reviewer who wrote none of them. The first two nights were played in the sim, and their requests and `started` records were read against [routes](../docs/design/routes.md). Violations were then planted in their evidence.

| Change | Is the sound right? | Planted | Verdict |
|---|---|---|---|
| [An armed delay acts on a stream that came later](bugs/bug-checker-drops-an-armed-delays-route.md) | Yes. A delay acts on the route that feeds its output at its time. The new stream took it on the very sample of the reply. | Another channel, twice the delay, no delay, and silence. Each breaks `play` and `ack`. | Kept. Such a route is still fitted to each apply in its turn. |
| [A waiting recall plays its scene as it was accepted](bugs/bug-checker-gives-a-waiting-recall-a-later-scene.md) | Yes. Each switch is on the sample of its recall's reply, with the scene as it stood at that place in the log. | Another channel, a delay, and the older scene's route coming back after the last recall. Each breaks `play` and `ack`. | Kept. It adds only the forms that the scene had from the recall's first try until it was accepted. |
| [A box that does not exist excuses nothing](bugs/bug-renamed-node-lost-its-box.md) | It passes no new night. | Nothing more: its own test has the silence. | Kept. By reading, it only adds a condition to an excuse. The spare may come at any time in the run, which is right, since the show has then given the place away. |

Nothing needed tightening.

[The fix for second nights and replaced boxes](bugs/bug-second-night-is-judged-broken.md) did: see [a box that leaves](bugs/bug-check-excuses-a-box-that-leaves.md), [a kept cue](bugs/bug-check-ignores-the-time-of-a-kept-cue.md) and [a lost disk](bugs/bug-second-night-with-a-lost-disk.md).
