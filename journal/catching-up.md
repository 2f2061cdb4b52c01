# How fast a sender catches up

## The problem

A sender that wakes has a backlog. Sent fast, it overflows a port that others share. Sent slowly, it is still there at the next pause, which then loses sound.
After a pause shorter than the latency, and for video, it went at ten times the stream's rate. That overflowed a port that was 60% full, and the sender's own.

## Options

| | Result |
|---|---|
| 10% or 80 Mb/s faster, always | [Tried before](bugs/bug-thawed-sender-overflowed-a-port.md): two short pauses lost half a second. It stays for audio that has skipped. |
| **50% or 300 Mb/s faster** after a short pause, and for video | Chosen. The other sender on a port that is 60% full loses nothing, for audio or video. Two pauses of 600 ms, a second apart, lose nothing. Senders under 30 Mb/s are as before. |
| Live packets on time, and the backlog in a lower class | Not built. On a full port it loses a backlog that slow pacing delivers whole. |
| Slow pacing, and a fast second copy in a lower class | Not built. It is safe on any port with priorities, but doubles a sender's work just when its host is short of time. |
| The controller tells each sender what its routes' links have spare | Not built. Admission knows the figure, and this is the real cure. |

**Cost.** A heavy sender's margin returns in one to two times the length of the pause, where it took a ninth.

**Test.** `SharedLinks.NoPortOverflowsAfterAPause*` and `ASenderHasCaughtUpOnAShortPauseBeforeTheNext`.

## Two nights that a sender cannot tell apart

A desk with 30 streams wakes. In `woken-sender-overflows-a-shared-port` its recorder's port is 85% full, and over 150 Mb/s more costs another sender's packets.
In `short-pause-after-a-long-one` the port is empty, and under 190 Mb/s more costs its own at the next pause. No one speed is safe in both, so both stay open until a sender is told its room.

**Checked** (model-labelled, by a reader who wrote none of it). The two nights look alike to the sender, but their shows differ. So this is no limit.

## A sender is told its room

Its settings now have two speeds from the show. One fits every link however the streams are patched, and raises the slow speed. The other fills a link under the file's routes, and lowers the fast one.

| Change | Packets lost to a long pause and a short one | The port that is 85% full |
|---|---|---|
| None | 957 | overflows |
| The two speeds | 249 | the other sender loses nothing |
| **And a second pause is paced too** | **under 100** | the same |

The 249 had a cause of their own. A pause that came while the sender was behind passed for a starved host, which sends its whole backlog at once. That overflowed its own port.
A gap of over 100 ms now counts as starvation only if the gap before it was long too.

**A wrong turn.** Each node first worked the speeds out from its own file, and ten sites took 63 s of processor time to start in the sim, against 8. Now it waits for a controller's figures, if the show has one.

**Test.** `SharedLinks.ANearlyFullPortDoesNotOverflowAfterAShortPause` and `ASenderWithRoomHasCaughtUpOnALongPauseBeforeAShortOne`.

## The routes in force

Those speeds counted no live patch, and one slow link anywhere held every sender back. Now `Admission` works both out from the links that each sender really uses, and its copy in `show/` is gone.
The controller gives them in a Poll, and repeats that until the device's status has them. A show with no controller cannot be patched, so its file's routes are enough.

Each new figure costs a Poll and a status. So they go in steps of 5%, at most twice a second, and only to senders of over 12 Mb/s.

**Test.** `SharedLinks.ASlowLinkThatASenderDoesNotUseDoesNotHoldItBack` and `APortThatLivePatchesHaveFilledDoesNotOverflowAfterAShortPause`.

**Left.** A sender has the old figures for up to 0.5 s after a patch, and the file's after a restart, until it hears a controller.
