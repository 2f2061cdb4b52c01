# Two boxes cast one vote, and a spare that was safe cast none

**Seen** During a split, a copy of the witness started on the other side. Or a replaced witness came back beside a grandmaster with an empty disk. Both halves had 2 of 3 and said locked, 30 to 55 µs apart.
The reverse too: behind transparent switches a spare never voted, so the plant lost its lock with its leader (five `swarm --edits` seeds).

**Cause** A vote went with a name. Only the leader's own settings said that a box had been replaced, and nothing told a spare that this was known.

**Fix** A vote goes with a box, which is known by its name and MAC addresses. That tells a copy from a restart with an empty disk, which an earlier page took to be impossible. Every clock keeps a table of holders on its
disk, and merges it with its neighbours', so one that has lost its disk catches up before it counts. Another box first asks for the seat, which unseats nobody. Once every grandmaster, or half of all voters, has heard, and the holder has not objected, it writes
itself in. It votes a lease after as many have heard that too. Its place's cables or a `declare-off` do instead, as before.

**Test** `ASeat.*`, `ACopyOfAVoter.CastsNoSecondVoteBeyondACutAndCostsTheFirstNoneAfterwards`, `ASpare.IsNotDoubledByTheOldBoxUnderAGrandmasterThatHasLostItsDisk`,
`ASpare.IsNotDoubledByTheOldBoxComingBackOnTheCablesOfItsPlace`, `ASpare.VotesBehindTransparentSwitchesOnceEveryGrandmasterKnowsOfIt`.

**Cost** An Announce has a new TLV, of 44 bytes with three voters. The links' disk and a node's settings have new fields; old ones open as before. A voter on new hardware or a new network card waits about 1.5 s, or, while a grandmaster
and too many voters are away, for a `declare-off`.

**What is left** A part in which no clock has ever heard of the first box takes the copy for it. That part sees exactly what it would on a first night with the other side off. No holders are kept for over 16 voters.

**Checked.** An independent reader tried a spare that cannot be seated, and an old box that returns beyond a cut; it held. A native box [lost its vote too easily](bug-voter-loses-its-vote-with-a-card.md).
The table is believed as any signed Announce is, and nothing but empty disks takes a forged seat out of it again.
