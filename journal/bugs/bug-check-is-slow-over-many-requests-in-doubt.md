# The checker takes minutes over a night with many requests in doubt

**Seen.** `swarm --edits --stores --copies --replay 88100153` all but hung. The night itself took 7 s.

**Found by.** The swarm.

**Cause.** Requests whose order is in doubt are taken again after each other, so 432 made 14,441 steps at one receiver, over a patch of 2,200 possible routes. Thousands of those steps stay open,
and all are replayed whenever one comes into force.

**Tried.** Three changes that alter no verdict are in. A patch that meets the same routes as last time is not worked out again, `Intent::basis_of` looks at a request again only if the basis has grown,
and a patch no longer copies the scenes. The check now ends after 170 s of CPU, where it took 580 s, with the same report. So it is on 400 other nights. What is left is spread evenly over copying and merging.

Replaying only from the first step that has changed was not built, as it could alter verdicts: retried saves, recalls and edits near an armed change all read what has been allowed up to the present turn.

**At first left open.** The case was `check-is-slow-over-many-requests-in-doubt`. It keeps the night's evidence, since any change to the plant gives that seed another night.

**Mended** by [the sequential model](../checker-model.md). The test is in `test_swarm.py`.
