# A controller that had lost its store accepted a retired key until a box told it otherwise

**Seen.** With an empty store, and only a box with the old key in reach, the old generation was in use again.

**Found by.** A review of the stated limits.

**Cause.** Only the store and the boxes knew of a retirement that the leader had made by itself.

**Fix.** Each controller notes the generation and a digest of its key in `show.key.retired`, and in its state folder. Either is enough. A note of another key file counts for nothing, and rehearsals write none beside the crew's file.

**Test.** `SwitchKeys.ARetirementOutlivesTheStore…`, `DeployedKeys.ARetirementIsKept…` and `test_switch_keys.py`.

**Cost.** One small file. A wholly new machine, given only a key file without `key retire`, still learns of it from the first box that has the new key.
