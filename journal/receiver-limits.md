# What a receiver cannot know

Model-labelled. Each row of the first table claims that no build can mend something, by two runs that look alike. None has been checked independently yet.

| Limit | The two runs | Why no choice suits both |
|---|---|---|
| An old disk with no controller plays old routes and levels (KB16) | In one, a rack restarts on its own good disk. In the other, that disk was copied, the rack was muted, and the copy was put back. | The disks are the same bytes, and the only other copy is off. The brief demands sound in the first. More witnesses of each mute would narrow this, until those are off too. |
| A blank rack plays its file if every device and grandmaster in reach is blank too (KB3) | A first night; and a plant that has lost every disk but the store. | Nothing that runs differs. Silence in both is possible, and would stop every first night without a controller. This one is a choice. |
| Both copies of a table go back, with no alarm (KB6) | A plant that was switched off at noon; and one that was edited until night, and then given its noon disks. | Every byte is the same. One rack with an old disk under an old store is likewise one that nobody edited. |
| A rack that hears no control traffic, and whose senders missed a change of latency too, echoes unmarked (KB20) | The change was made during the cut; or none was. | It receives the same packets. To mark both would mark every rack whenever the controller is off. Its neighbours that changed are marked. |
| A foreign sender moves its offset back by less than the latency (KB19) | That; and a sender on a slower path. | A receiver that starts afterwards gets the same packets. One that heard the move must not follow it, or the two would echo. As it is, all outputs play each stamp together, and [one that heard it says so](bugs/bug-foreign-move-has-no-mark.md). [See also](foreign-pace-and-offsets.md). |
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
| A route's first 107 ms, and incidents beyond 512 (KB40); gaps at 600 installed devices (KB41) | Not tried. |
