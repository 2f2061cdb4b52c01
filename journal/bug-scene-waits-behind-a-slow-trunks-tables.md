# A scene on fast links waits behind the tables for a slow trunk (open)

**Seen.** A scene was saved on 110 amplifiers behind a 100M trunk, which held 80 scenes each. Another was recalled 50 ms later on two amplifiers on the core, and both missed its sample. That breaks `ack`.
With a 1G trunk, with 40 scenes, or without that save, they kept it.

**Found by.** A tester of the fix for [a scene's lead](bug-paced-tables-split-a-scene.md).

**Cause.** `Term::send` has one queue and one pace for all devices, so tables that keep to a slow trunk hold up everybody's. `lead_for_tables` counts only the scene's own receivers, and not what is queued before them.
It came with [the pace for trunks](bug-control-traffic-starved-a-trunk.md). Before that, the same night lost the trunk's audio.

**Open.** The case is `scene-waits-behind-a-slow-trunks-tables`. Neither a queue for each trunk nor a lead that counts the queue has been tried.
