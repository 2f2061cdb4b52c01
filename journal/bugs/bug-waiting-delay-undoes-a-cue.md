# A delay that waited for its sample undid an armed patch that had fired meanwhile

**Seen.** A delay was asked for `together`, and so waited 200 ms for its sample. A patch of that output was then armed for sooner. It fired and was acknowledged, and the delay
brought the old stream back. The swarm found it (`--harsh --armed`, seed 88100140).

**Cause.** The mend of [R2](bug-R2-armed-delay-undoes-later-patch.md) kept such a cue's edits only if an armed cue was there already.

**Fix.** Every cue whose edits turn on what the outputs play keeps them. The checker's `ack` now knows that an armed change may come first, as it did for two armed changes.
That is a little laxer, and nobody else has reviewed it. `play` still holds the output to one of the two orders.

**Test.** `test_changeover.py::test_a_delay_that_waits_for_its_sample_keeps_the_stream_that_a_cue_brought_meanwhile`.

**Cost.** R2's new field is in more cues. A device of an older build refuses a table that has one, so it cannot make a swap, a delay or a removal on the same sample as others.
