# The common course parted neighbours that a sound path joined

**Found by.** The swarm (`--harsh --unseen-delays --asymmetry` 5540177 and 9415075, and `--harsh --pi` 66100028).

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

## Some nodes kept a course from when estimates were good

**Seen.** A whole plant's estimates turned poor in one pulse, and two amplifiers were 52 µs apart for 150 ms.

**Cause.** As that pulse spread, nodes that were still good issued courses, and took them back a moment later. It seems that some neighbours kept one, while the rest slewed at full speed.

**Fix.** [A better course is no longer refused](bug-better-course-is-refused.md). A first fix slewed gently for a while, and [was undone](bug-gentle-slew-after-two-times-meet.md).

**Test.** `TheSwarmFound.NodesWhoseEstimatesTurnPoorTogetherStayTogether`. **Cost.** None seen.
