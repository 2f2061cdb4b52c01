# The common course parted neighbours that a sound path joined

**Found by.** The swarm (`--harsh --unseen-delays --asymmetry` 5540177 and 9415075).

## A course ended at a sound link

**Seen.** Two amplifiers fired 60 µs apart.

**Cause.** A course ends once its links may have added 5 µs. One poor link had used nearly all of that. The node beyond it followed the course, and its sound neighbour refused it.

**Fix.** A link that is good to 1 µs carries a course on, up to 10 µs. So courses end at poor links.

**Test.** `CommonCourse.ThatHasCrossedAPoorLinkDoesNotEndAtASoundOne`. **Cost.** None seen.

## A course drew nodes back to the time that they had left

**Seen.** When two times met, nodes were renumbered three times in 2 ms. One stayed on the old time for a pulse, and then slewed 67 µs behind its neighbours.

**Cause.** A first estimate of the new time is poor. A neighbour that had yet to hear of that time had a good estimate of the old, and so set the course. The message that took it back was lost.

**Fix.** For 440 ms after its estimate has moved to another time, a node takes no course that is on the former one.

**Test.** `CommonCourse.DoesNotDrawANodeBackToTheTimeThatItHasJustLeft`. **Cost.** None seen.
