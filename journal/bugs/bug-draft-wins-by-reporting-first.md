# A draft replaced the show because its nodes reported first

**How it showed.** In `swarm --edits --stores --splits --replay 77200056` an amplifier lost its route, with no gap to report the silence.

**Found by.** The swarm.

**Cause.** A controller on an empty store had given its draft to four new boxes, while the plant was cut off. A later one fetched the draft from those. It counted who had brought which first version
as soon as it had heard most nodes: four against three. Four more that ran the plant's own file reported within the next 100 ms.

**Fix.** While the nodes that are unheard could tip the count against the store's version, the controller stays in doubt for a beacon and a report, 1.2 s from when it has heard most. Seed 51200096 passes with it too.

**Cost.** Up to 1.2 s more before nodes get settings, only where two first versions meet and some nodes are off. The wait has an end, or dead boxes would stop the plant for good.
So nodes that stay out of reach for longer are still not counted.

**Test.** `ShowEdits.NorDoesADraftThatFewerNodesTookIfTheyAreTheFirstToReport`.
