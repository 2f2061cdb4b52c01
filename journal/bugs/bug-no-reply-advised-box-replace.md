# The swarm's crew gave a command that nothing had advised

**Seen.** A request waited for a dead box while its spare was heard. The reply said only "it cannot be reached". The swarm passed such nights, since its crew knew which boxes had power,
and sent an apply whenever one had none.

**Found by.** [The third review of tests](../test-review-3.md).

**Cause.** No reply or alarm named `box replace`, and the crew read neither.

**Fix.** A pending reply names `corvane box replace` while a box with no place is heard and a device is not. The crew looks only at devices that the controller cannot reach, as the alarm tells it to.
It gives `box replace`, `--switched-off` or `show keep` only if a waiting reply has those words. It still withdraws a change that is armed for after the night, which `armed list` shows and no reply advises.

**Cost.** None in the two sets of nights that had 11 failures with no crew at all: none of those 600 is left pending.

**Test.** `test_a_patch_for_a_dead_box_names_the_command_for_its_spare`.
