# A spare doubled the vote of a witness that was still running

**Seen** The trunk was cut, the witness looked dead, and the crew gave its place to a spare. Both halves had 2 of 3, and said locked 33 µs apart.

**Cause** The seat passed to the new box with no proof that the old one had stopped.

**Fix** The apply marks the place as replaced. The spare votes once both its cables are in that place's own switch ports, so that the old box is unplugged, or once a `declare-off` has gone unanswered by the old box. It keeps that on its disk. `show diff` warns of it.

**Test** `ASpare.DoesNotVoteWhileTheBoxThatItReplacedMayBeRunning`, `ASpare.DoesNotVoteOnADeclarationThatTheOldBoxAnswered`. Two more in that suite show that the vote does pass.

**Cost** On other ports, or on switches that are not boundary clocks of ours, the plant is one vote short until the crew runs `declare-off`, and again if the spare loses its disk. The checker does not know that, and `swarm --harsh --edits` meets it in about one night of 300. The stored show, a node's settings and the links' disk each have new fields; old ones open as before.

**Open** A copy of a voter, with the same name and key, cannot be told from a restart with an empty disk, and both vote while no controller reaches both. The same holds for new hardware under a `was`. An old box that a controller has released does not yet pass its vote on by that alone.
