# A cue that added a route and then swapped it fell silent when the first stream was removed

**Seen.** `swarm --edits --stores --names --copies --replay 310000082` broke `gaps`. One request added a route and swapped its stream. Before it switched, an apply removed the first stream, and the output was left with no route.

**Found by.** The swarm.

**Cause.** A step whose stream is gone became a removal, so the swap after it found nothing.

**Fix.** Such a step holds the route's place and delay until the cue's last step. The request is still `superseded` there, since one of its steps was cut.

**Test.** `AReceiversQueue.ACueThatAddsARouteAndSwapsItOutlivesTheFirstStream`.

**Cost.** None.
