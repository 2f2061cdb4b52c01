# What a receiver cannot know

Model-labelled. Each row of the first table claims that no build can mend something, by two runs that look alike. [A review](test-review-7.md) says which of them hold.

| Limit | The two runs | Why no choice suits both |
|---|---|---|
| An old disk with no controller plays old routes and levels (KB16) | In one, a rack restarts on its own good disk. In the other, that disk was copied, the rack was muted, and the copy was put back. | The disks are the same bytes, and the only other copy is off. The brief demands sound in the first. More witnesses of each mute would narrow this, until those are off too. |
| A blank rack plays its file if every device and grandmaster in reach is blank too (KB3) | A first night; and a plant that has lost every disk but the store. | Nothing that runs differs. Silence in both is possible, and would stop every first night without a controller. This one is a choice. |
| Both copies of a table go back, with no alarm (KB6) | A plant that was switched off at noon; and one that was edited until night, and then given its noon disks. | Every byte is the same. One rack with an old disk under an old store is likewise one that nobody edited. |
| A rack that hears no control traffic, and whose senders missed a change of latency too, echoes unmarked (KB20) | The change was made during the cut; or none was. | It receives the same packets. To mark both would mark every rack whenever the controller is off. Its neighbours that changed are marked. |
| A foreign sender moves its offset back by less than the latency (KB19) | That; and a sender on a slower path. | A receiver that starts afterwards gets the same packets. One that heard the move must not follow it, or the two would echo. As it is, all outputs play each stamp together. A mark at one that heard it was [tried and undone](bugs/bug-foreign-move-has-no-mark.md). [See also](foreign-pace-and-offsets.md). |
| A foreign sender that catches up, or is always early, is silent (KB85) | Those; and a wrong rate, or a moved offset. | The packets are the same, and the wrong sound is worse than none. |
| A scene splits if its release is lost as the leader dies (KB32) | A receiver that lacks the release cannot tell whether any other has it. | This is the two generals' problem. Receivers that repeated the release would make it rarer. |
| The last 11 ms of a life are not reported (KB40) | The power goes just after a deadline; or just before. | Any report takes time. |
| No sound just after a power-up, or while joins are lost (KB74, KB83) | A receiver whose IGMP is lost; and one that does not want the stream. | The switch sees the same, and sends nothing, so neither network delivers. The allowances are longer than that argument needs. |
| An apply that moves card inputs loses 3 ms (KB86) | The moved stream under its old SSRC; and a blank sender with the earlier file. | The second would play another microphone: [tried and undone](ids-fixed-at-birth.md). A switch of both ends on one sample could avoid it, and was not built. |

## Possible, and not done

| Bug | What it needs |
|---|---|
| A rack whose senders missed a change of latency too echoes, though it hears its neighbours (KB20) | Mended, unless those neighbours have restarted: a box would have to keep its versions on its disk. Following any neighbour was [tried and undone](bugs/bug-missed-latency-echoes-for-ever.md). |
| Two boxes that claim one node both run with no controller (KB31) | The boxes would have to hear each other. Across a cut they cannot. |
| A foreign stream of pictures, or of uneven packets, loses 100 ms if only its sequence number jumps | Another way to tell that from a replay. [Even packets have one](bugs/bug-foreign-stream-loses-100-ms.md). |
| Gaps at 600 installed devices (KB41) | Not run again: it takes 25 idle cores. |

## What each costs

Each row has an expected failure, in `test_receiver_limits.py` unless it says otherwise. None of these fixes has been built.

| Bug | Seen | What a fix needs |
|---|---|---|
| An old disk (KB16) | A removed route plays from 1 s after show time. | Neighbours that keep the version of each rack's table. |
| [A first night's rack that has heard no box](bugs/bug-blank-rack-boots-first.md) | Silent from the end of its cut, as `no-table`. | Boxes that save the show time at which they were first told. |
| Moved card inputs (KB86) | 3 packets at each rack, reported. | Both ends switch on one sample, as for a change of latency. |
| A power-up (KB74) | With a controller it plays within 10 ms of having show time. With none, after 1,002 ms. | A shorter wait for a controller, at the risk of a stale table. |
| That wait's first half (KB40) | 501 ms unreported. | `TableWait` must know which routes the table had from the first moment, or it would report routes that were added meanwhile. |
| A life's end (KB40) | 9 ms unreported. | A report at each deadline. |
| 512 incidents (KB40) | 512 gaps of 600 reach the log. | Room on the disk. |
| Incidents that are not gaps (KB9) | A cable fault is lost with the rack's power. | To save them too, which is a write for each change of lock. |
| A late `playback` (KB32) | `acknowledged`, and `late` is false, for a sender that was told over a second late. | Boxes that say when they took a version. |
| Cut IGMP (KB83), in `test_native_rehearsal.py` | About 1.3 s lost in a cut of 4 s, and reported. | Switches that track each member. |
| A stall under a foreign stream (KB89), `second-lane-covers-no-foreign-stream` | Reported gaps, where our own streams have none. | The second lane must share what the first has learnt of the stream's stamps. |
| A program's last part of a packet, `programs-last-samples-miss-a-short-latency` | It is not sent in time. | A program that has ended looks like one that is late. To go by the shortest latency was [tried and undone](bugs/bug-program-loses-the-ends-of-its-sound.md). |

## What did not show again

- **A route's first 107 ms (KB40).** After a power-up under a controller, and after a patch, an outage is reported from the first 10 ms: `test_a_route_that_begins_in_an_outage_reports_it_from_its_first_packets`. The checker still allows 107.
- **Unreported gaps after a stall of 1.5 s (KB41).** Every process of a native rehearsal of five nodes at 100 ms was stopped twice for 1.5 s, on the wall clock. Three nights missed 2,820, 5,660 and 5,664 packets, and reported just those. The third also broke `election`, which was not traced; the checker was not told of the stops.
- **Losses beside stalls shorter than the latency (KB89).** The same plant lost nothing in three nights with ten stops of 50 ms each, on a busy host. They had no other fault, so they say little of the nights that showed it.
