# GStreamer's elements moved sound, and stretched pictures

**Seen.** After a lost buffer, the audio sink played all the rest early. `ts-offset` moved nothing. A 4:3 camera came out a third too wide. After a pause, a source's timestamps went back by its length. A pipeline played no sound until its display had a picture.

**Found by.** An independent test of the plug-in.

**Cause.** The sink closed any hole under 40 ms, and left `ts-offset` out of its origin. The caps allowed any shape of pixel. The source kept its place while the base time moved on. The video source sent nothing, so its sink never prerolled.

**Fix.** A buffer that is marked as a discontinuity, or that follows a change of the origin, goes by its timestamp. The origin includes `ts-offset`. The caps ask for square pixels. A source skips what played during a pause, and marks that. The video source sends a gap event for each 0.2 s without a picture. Before the first picture it sends none towards a muxer, which would need a segment; to send that ahead of the caps drew warnings from every pad.

**Cost.** None known.

**Test.** The tests in tests/blackbox/test_library.py that use `on_a_stepping_device`.
