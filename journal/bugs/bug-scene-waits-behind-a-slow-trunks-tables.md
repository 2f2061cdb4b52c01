# A scene on fast links waited behind the tables for a slow trunk

**Seen.** A scene was saved on 110 amplifiers behind a 100M trunk, which held 80 scenes each. Another was recalled 50 ms later on two amplifiers on the core, and both missed its sample. That breaks `ack`.
With a 1G trunk, with 40 scenes, or without that save, they kept it.

**Found by.** A tester of the fix for [a scene's lead](bug-paced-tables-split-a-scene.md).

**Cause.** `Term::send` has one queue and one pace for all devices, so tables that keep to a slow trunk hold up everybody's. `lead_for_tables` counts only the scene's own receivers, and not what is queued before them.
It came with [the pace for trunks](bug-control-traffic-starved-a-trunk.md). Before that, the same night lost the trunk's audio.

**Fix.** The queue is sorted by each table's first near cue, and tables with none go last. So only a scene that switches sooner goes ahead of a scene.

**Test.** `SharedLinks.ASceneOnFastLinksDoesNotWaitBehindTheTablesForASlowTrunk`, behind a save and behind another recall.

**Cost.** Other tables wait for a scene's. The settings of an apply still go ahead of all tables.
