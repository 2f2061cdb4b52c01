# A spare doubled the vote of a witness that was still running

**Seen** The trunk was cut, the witness looked dead, and the crew gave its place to a spare. Both halves had 2 of 3, and said locked 33 µs apart.

**Cause** The seat passed to the new box with no proof that the old one had stopped.

**Fix** The apply marks the place as replaced. The spare votes once both its cables are in that place's own switch ports, so that the old box is unplugged, or once a `declare-off` has gone unanswered by the old box. It keeps that on its disk. `show diff` warns of it.

**Test** `ASpare.DoesNotVoteWhileTheBoxThatItReplacedMayBeRunning`, `ASpare.DoesNotVoteOnADeclarationThatTheOldBoxAnswered`. Two more in that suite show that the vote does pass.

**Cost** On other ports, or on switches that are not boundary clocks of ours, the plant is one vote short until the crew runs `declare-off`, and again if the spare loses its disk. The checker does not know that, and `swarm --harsh --edits` meets it in about one night of 300. The stored show, a node's settings and the links' disk each have new fields; old ones open as before.

**Checked.** An independent reader brought the old box back beyond a cut, and put new hardware under a `was`. Each gave two locked halves, and each is mended:

- A leader's claim now numbers the spare in each of the first 16 seats, and a box with another number gives it no vote (`ASpare.IsNotDoubledByTheOldBoxComingBackBeyondACut`). The claim TLV has 4 more bytes. The checker still counts such a box as a voter, and may break `status` for its side.
- Renaming a voter counts as a replacement, except for a box that was already running as that node (`ARenamedVoter.KeepsItsVoteButNewHardwareUnderThatNameDoesNotDoubleIt`). So a renamed voter with no file that loses its disk waits as a spare does.

Seed 85000168 of `swarm --harsh --edits` is the cost above, and no new bug. It replaces four voters of seven behind transparent switches, and one `declare-off` locks it again. There a spare cannot tell a dead box from one beyond a cut. With `--stores`, seeds 86100031 and 86100098 break `status` in the same way. A spare could safely vote once every grandmaster knows its number, but nothing tells it that yet.

Copies, forgetful grandmasters and the wait behind transparent switches are [mended too](bug-two-boxes-cast-one-vote.md).
