# The checker owes nothing to a spare that is carried to its place's own cables

**Seen.** A spare took an amplifier's place from another node's cables, and was later plugged in on the amplifier's own. A dropped route that was planted in its evidence passed.

**Found by.** A reviewer of the change that lets a displaced box be absent, which made it. That change stays: without it the checker blamed 194 of 640 honest nights with moved boxes.

**Cause.** `follow_box` asks whose cables a box is on only at a version's first moment.

**At first left open.** The case was `check-owes-nothing-to-a-spare-that-is-carried-home`. No fix was built. It could ask for each life, as `stays_of` does.

**Mended** by [the sequential model](../checker-model.md). The test is in `test_check_places.py`.
