# A camera moved the sound of another pipeline

**Seen.** A program started a video sink in a second pipeline. Its running sound got a hole of 23 to 34 ms, and stayed that late.

**Found by.** An independent test of the clients and connectors.

**Cause.** The fix for lip sync kept one video stream for each device, and every audio sink placed its sound by that.

**Fix.** Each pipeline keeps its own.

**Cost.** Sound and pictures in two pipelines are not kept in step. A video sink that joins a running pipeline still moves its sound.

**Test.** `test_a_camera_in_another_pipeline_does_not_move_the_sound`.
