# A camera in another format was shown scrambled, or torn

**Seen.** 8 bits for 10, or another width, gave bands of wrong pixels. A camera of 50 pictures a second whose SDP said 25 gave pictures made of two, as whole.

**Found by.** An independent test with GStreamer.

**Cause.** Each packet of video was judged alone, and one within a long row fits many formats. Two timestamps could share a frame, and filled each other's holes.

**Fix.** `PictureProof` wants each packet to begin where its neighbour ended, each picture to end with the last pixel, and the timestamps no more than 2% too quick. And the first timestamp to reach a frame owns it, since a right camera's jitter can also put two in one.
A slower camera is still shown, with gaps: webcams slow down in poor light, and its pictures are whole.

**Cost.** A camera's first picture is not shown. One that sends its rows out of order is refused. Each foreign packet of video has its headers read once more. The show's own packets pay nothing.

**Test.** `WrongCameras.*` and `Cameras.*`.
