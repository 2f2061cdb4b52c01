# A controller that had heard no node listed an old show as the show

**Seen.** With an old or an empty store, and cut off from the plant, `GET /show` gave a stream by a name that an acknowledged apply had changed.
This was the listing that the promise check could not match (D46).

**Cause.** The wait for the nodes ended after 1.2 s, or 5 s for an empty store, whether or not any had been heard.

**Fix.** A store that has served a plant answers 503 until a node is heard. The listing has a new field, `confirmed`, which is false until most are.

**Test.** `routing.Recovery.AStoreThatHasServedAPlantDoesNotVouchForItsShowUntilItHearsOne`.

**Cost.** With the whole plant off, the show is listed only with `unconfirmed=true`.

**Open**, for an empty store: `lone-controller-lists-its-file`. Take a controller that is started for the first time, so that scenes can be prepared while
the plant is still in its trucks, and one that has lost its store and is cut off. Each has a file and an empty store, and hears nothing, so they answer
alike. The first must list its file, and the second must not. Both now list it with `confirmed: false`.
