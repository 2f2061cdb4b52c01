# A recording gives a retired key to a box that has lost its disk (open)

**Seen.** An amplifier with a key file of generation 2 was sent generation 1, for the sake of an absent wedge. Once 1 was retired, the amplifier lost its disk. With no controller running, it was played a recording of that update, and followed a stolen grandmaster that had only generation 1.

**Found by.** A reviewer of [the fix for a fresh key file](bug-fresh-key-file-shut-out-a-returning-box.md), which names this as its cost.

**Cause.** A `KeyUpdate` names no power-up of the box, as a directive does. A box with an empty disk cannot know that it has dropped that generation before.

**Open.** The case `recording-revives-a-retired-key`. An update that gives an older generation could name the box's present power-up.
