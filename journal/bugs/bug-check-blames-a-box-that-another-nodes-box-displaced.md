# The checker blamed a box whose place went to another node's box

**Seen.** An apply removed a wedge and gave its box an amplifier's place. The amplifier's own box rightly stopped, and the report broke `play`, `gaps` and `status`.

**Found by.** A reviewer of the fix for [swapped boxes](bug-check-owes-swapped-boxes-nothing.md).

**Cause.** A first box was absent only if its place went to a spare.

**Fix.** It is absent whenever its place goes to a box on other cables, unless it has another.

**Cost.** None.

**Test.** `test_a_box_whose_place_goes_to_another_nodes_box_is_owed_nothing_and_that_box_is`.
