# One input of a stream lost sound, and no gap was counted

**Seen.** JACK's latency for one of two inputs grew by 100 ms and shrank again. That channel skipped 100 ms, and later had 100 ms of silence, under PROTECTED.

**Found by.** An independent test.

**Cause.** A splice counted only if every channel had one, and a frame was whole if any channel had come. So one silent channel also hid a splice in all the others.

**Fix.** Each input notes where its sound last broke, by a splice or a hole, and no packet that touches such a place is sent. An input that was silent has lost nothing, so wiring one up costs no gap.

**Cost.** The stream's other channels share the gap, since a packet is sent whole or not at all. A packet with no recent break costs what it did.

**Test.** `CardBridge.ANewDelayOfOneInputBreaksItsStreamUnlessThatInputWasSilent`.
