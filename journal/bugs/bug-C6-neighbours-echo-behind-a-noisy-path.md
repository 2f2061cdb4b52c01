# Neighbours on one switch echoed behind a noisy path

**Seen.** Two subwoofers on one switch fired up to 101 µs apart. The [common course](../neighbours-in-line.md) mended that night. But with real
stamps between machines, neighbours still parted by 20 to 250 µs on a lightly loaded host, and in the sim by up to 465 µs as they started.

**Cause.** There were two more. A few late stamps made a node's links look inaccurate for a pulse, and the node then chased its own noisy
estimate at 500 ppm, and later drew some neighbours after it. And neighbours that got their first time in the same pulse each began on its
own estimate.

**Fix.** A node steers as the setter of a course does, at 20 ppm within its noise, for 5 s after it last had an accurate link. A node with a
poor first time and no clock proposes a course, listens for a pulse, and begins on the best.

**Test.** `CommonCourse.IsNotLeftAtFullSpeedWhenALinkIsBrieflyNoisy` and `CommonCourse.IsAgreedBeforeNeighboursThatStartTogetherPlay`.
`CommonCourse.KeepsNeighboursWithinASampleBehindHeavyJitter` guards the first fix.

**Cost.** About 125 ms more before the first sound behind a poor path. Neighbours that a starved host stops for longer than a course lasts
still part, marked unlocked.

**Checked.** An independent reader tried the same 60 nights as for C1; it held. Neighbours behind transparent switches still parted, which is [mended since](bug-neighbours-echo-behind-transparent-switches.md).
