# A takeover lost scheduled NMOS activations with no alarm

**Seen.** After `corvane lead` at a controller with its own store, activations that the last leader had answered with 202 never happened. Only that command's output said so.

**Found by.** A review.

**Cause.** They are in one store, and nowhere else.

**Fix.** A controller that serves NMOS raises the `activation` alarm for 10 minutes when it leads after standing by for another store, or drops an old store's schedule. To keep the activations would mean arming them at the racks, which [was removed](../takeover-on-command.md) for its own bugs.

**Test.** `test_a_controller_on_sqlite_starts_again_after_an_apply_has_added_another_*`.

**Cost.** The alarm comes even if nothing was scheduled, since the new leader cannot know. A lost store that looks like a first night raises none.
