# An upgrade from 0.1.0 deleted every video route of a patched receiver

**Seen.** After a clean stop and a plain upgrade, displays were dark, their routes were gone from the store too, and the status said PROTECTED.

**Found by.** An independent test of upgrades. Our own recorded plant had no video.

**Cause.** A disk of format 3 does not say which outputs are displays, so its converted table had none. Each video route was refused, and nobody read the refusal. That table tied with the store's whole one, and won.

**Fix.** The table gains the outputs and displays that its routes, scenes and cues use. Anything that still does not fit refuses the whole disk or store, before a byte of it is changed. Of two copies of one version, the store's wins unless there are cues.
The copy of format 3 is renamed into place, since a kill could leave half of one. The manual says how to get back what was lost.

**Cost.** A box whose disk is refused plays what the controller gives it, or else its file's routes, as with any disk that it cannot read.

**Test.** `test_a_random_patch_with_video_and_a_foreign_route_lists_as_it_did` opens plants that 0.1.0 itself patched at random. `Converting.RandomTablesOfAudioAndVideoKeepEveryRoute`, `Converting.ATableWithARouteThatWouldBeLostIsRefused` and `Conversion.AKillAtAnyWriteLosesNothingAndLeavesNoPartialCopy`.
