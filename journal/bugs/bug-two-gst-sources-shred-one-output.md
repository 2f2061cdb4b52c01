# Two GStreamer sources on one output each lost half of its sound

**Seen.** A recorder and a monitor each got silence for half of their samples. Also, a display with no picture held up all sound if it fed an `input-selector`.

**Found by.** An independent test of the clients and connectors.

**Cause.** A device gives each sample once. Any element with inputs that are made on request was taken for a muxer, which must get no gap before its caps.

**Fix.** Outputs that several sources read are taken once and kept for 2 s. Elements of the class `Generic` are no muxers.

**Cost.** 384 kB for each shared output, and one lock among a device's audio sources, in the pipeline's threads.

**Test.** `test_two_sources_that_share_an_output_each_get_all_of_its_sound`, `test_a_pipeline_comes_to_play_though_a_display_with_no_picture_feeds_an_input_that_is_made_on_request`.
