# The console sent a recall after a change that was made later

**Seen.** During a stall the operator recalled a scene, and then unpatched one of its outputs. The removal arrived first, and the output played.

**Found by.** A tester of the clients, on real processes.

**Cause.** The recall joined the queue only once its scene had been read. So did a foreign stream's patch, once its SDP had.

**Fix.** Both join the queue and the undo list at once. Until its scene has been read, a recall counts as touching every output.

**Test.** `test_a_recall_keeps_its_place_while_its_scene_is_being_read`.

**Cost.** Later changes of any output wait for that one read.
