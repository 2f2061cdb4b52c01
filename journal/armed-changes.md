# Armed changes

## The problem

A recall or a patch for a given time is a cue in each receiver's table, and fires with no controller. Three things were wrong.

- **`superseded` could be followed by the switch.** When the store had a request's log entry but not its operation (a
  damaged record, or streams that had moved), the controller gave up on the request. The receivers still held the cue.
- **Its scene could be deleted or saved over.** The cue has its own copy, so the crowd heard a scene that the crew
  believed gone, and the checker said that `play` and `ack` broke.
- **It could not be seen or taken back.**

## Choices

These were settled by reasoning and by tests. None is a matter of speed, so only the chosen one was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The store has lost an armed request | Ask the receivers' tables, and carry on | Disarming it makes the answer true, but a damaged record would then cancel a cue of the show |
| Its scene is changed | Refuse, and name the request | Keeping the old copy surprises a crew that has just corrected the scene. Following the change needs every receiver again, perhaps too late |
| A receiver is out of reach of a withdrawal | Disarm the others, name it, and switch it back on its return | Refusing lets one dead amplifier force a wrong scene on all. Two phases cannot help, since the second can be lost as well |
| The withdrawn request's outcome | `superseded`, once no receiver can switch | A new outcome would be unknown to every client |

A withdrawal goes ahead of its receiver's queue, and ahead of the folding of cues. Otherwise one that waited for an absent
receiver would find its cue already part of the patch.

## What the swarm found

No scenario could arm a change before, so the swarm had never drawn one. Of the first 120 seeds of `swarm --armed`, 4 failed.

- **The product.** The store came back old and lost a withdrawal. The retry came after the time, went only to the receiver
  that had taken the first try, and was acknowledged while another receiver stayed switched. A late retry now goes to all.
- **The checker** put an armed patch before a save of the live patch that had really come first, 0.2 s ahead of it.
- **The checker**, in two seeds, counted one packet as reported twice. A given time can fall inside a packet, and the
  routes on either side then each miss a part of it.

The next 120 found one more in the checker: it judged a refused recall at the time that it asked for, when the scene had been saved again.
A later seed found the product again: after the store was lost, a retry of a withdrawn patch took effect at a receiver that its first
try had never reached. A retry now arms nobody if any of its receivers is known to hold the withdrawal.
