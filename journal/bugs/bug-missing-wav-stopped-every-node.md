# A missing WAV stopped every node that had the show file

**Seen.** A device with a good disk did not start after a WAV had been moved, whether or not it sent that stream. Nor did a box that was given an export, which names each WAV by its path at the controller.

**Found by.** A tester of the operator's tools.

**Cause.** Reading a show file opened every WAV, and any mistake in the file ended the node.

**Fix.** A box opens no missing WAV whose stream gives its `channels`. For any other mistake it warns, and goes by its disk if a controller has given it settings. A sender tries its own file again every second.

**Cost.** On a box that has settings, a mistake in its file is now only a warning.

**Test.** `test_nodes_with_a_show_file_start_though_a_wav_has_gone_and_the_sender_plays_it_once_it_is_back`.
