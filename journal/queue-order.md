# A receiver's queue keeps the order of the log

**Problem.** The swarm reported "ran a route that nobody asked for, or that had been taken away". In four seeds, a
receiver's queue did not have the effect of its operations taken in order.

| Seed | Cause | Change |
|---|---|---|
| `--edits --keys` 71130046 | A queued apply added a route whose stream a later apply removed. The step was skipped, so the route that it should have replaced played on. | The step clears its outputs, and adds what still fits. |
| 80111257 | A leader with an empty store gave a change an earlier sample than a cue that the receiver held. The older cue then undid it. | The change waits for that cue, and is reported late. |
| `--edits --keys` 71100120 | An apply dropped a route that the last queued recall would end anyway. It changed nothing, so it was acknowledged while earlier recalls still played that route. | It waits for the cues on those outputs. |
| `--edits --keys` 81130026 | The same, behind a swap whose new stream had not come, so that the old route still played. | It needs the proof of that swap. |

**Considered, and not built.** Moving the late cue's sample would keep its receivers together, but others may be armed
already. Holding an apply in the queue until a swap is proved would block every later edit while a stream is dead.

**Still failing.**

| Seed | Cause |
|---|---|
| `--edits --keys` 71100405 | With the store and the receiver's disk both lost, an edit is issued in the file's old format before the controller has the show back. Three packets are a `wrong-stream` gap. |
| `--edits` 3007 | An apply narrows a route at once, ahead of queued edits. A queued removal of "the route on output 3" then finds none, and output 2 plays on. |
| `--edits` 4171 | A show from the nodes seems to outrank an apply that was accepted on an empty store. That apply is `superseded`, but its queued route is patched, in the winning show's format. |
