# When a foreign sender may be heard

**Problem.** A sender with its own clock at 44.1 kHz sounded for 0.4 s, and one at 50 kHz for 2 minutes. A sender on show time that restarted with a near offset
played late or not at all. After a stock leader's reboot, a stream could stay silent for as long as the leader's former uptime.

## The pace

`RateWatch` played a sender until it was shown wrong, by a list of usual rates and a budget for catching up. It now plays none until it is shown right, and both are gone.

| Rule | Why |
|---|---|
| Every packet's age is level within 1% for 40 ms | Hardware and GStreamer are then proved inside the 100 ms for which a patch waits, so they start with no gap. |
| Or the quickest packets of the first five 100 ms windows are | ffmpeg sleeps in steps of 10 ms. Four windows were considered: 50 kHz drifts 12.5 ms in them, and 10 ms of that can hide. |
| Or those of any later ten or more | Each window is another try, so chance needs a higher bar. |
| Three like steps of drift take the proof away | One stall makes one step. Steps of one window count only at a slip, since a busy host can make three. |
| A slip of over 40 ms takes it away too | A pause and then 50 kHz is, packet for packet, a stall that is made up at 4%. |

`RateWatch.JitterNeitherHidesAnotherRateNorSilencesTheRightOne` runs 200 seeds at each of 1, 10 and 30 ms of jitter. None of five wrong rates is ever taken, and 48 kHz is never doubted once taken.

**Cost.** Every such sender loses its first 40 ms, and ffmpeg 0.5 s. One that is first heard while it catches up is silent until it has. That undoes
[an earlier fix](bugs/bug-catching-up-at-4-percent-is-silenced.md), which chose sound where the two cases look alike.
A stall that makes ffmpeg slip silences it for twenty times as long, since it catches up at 5%.

## The offset

- The sender's own announcement now outranks the route's offset. [An earlier try](bugs/bug-announcement-moves-a-playing-foreign-route.md) let anyone move a route. It had not looked at who announced.
- A new SSRC whose packets cannot be played gets an estimated offset, however near. A delay does not change the SSRC.
- `Repacketiser` kept times and packet numbers in the sender's count, and they stayed behind when show time jumped. They now move with it.
- An estimate that was made before the jump left the output "out of place" for good. It is now dropped, at the cost of a 150 ms pause.

## Two runs that look alike

In one, the sender restarted 100 ms ahead before the receiver listened, and announces nothing. In the other it sends 100 ms early, as software senders may.
Every packet is the same. At first the receiver played both by the route's offset, as 0.1.0 did. It is now silent in both, until the sender's own announcement says which it is.
No live capture comes before its stamp, so that costs only a sender of files that runs over 5 ms ahead. The same rule covers a sender that keeps its SSRC.

A pause that the latency hides, and then 50 kHz, looks like a stall that is made up at 4%. Catching up is now excused for one second only, which covers ffmpeg's stalls of up to 56 ms.
With no excuse at all, a stall of 27 ms could silence it.

## An independent check (model-labelled)

It was made before those two rules, which mend the two bugs that it left open.

| Claimed limit | Verdict |
|---|---|
| 50 kHz after a pause of under 250 ms | **A bug**: silence is safe in both runs. After a pause of 240 ms it sounded for 6.06 s. A slip of over 40 ms now takes the proof away, and it is not heard. A pause that causes no slip was left open, as `hidden-pause-excuses-a-faster-rate`: silence there would break a true sender whose every packet is in time. |
| An unannounced move ahead, at a receiver that came later | **A bug**, `late-receiver-misses-a-move-ahead`. The runs do look alike, but silence is safe in both. It was left open because that would end every sender that sends early. A sender that keeps its SSRC is played late by every receiver (found by reading). |
| An unannounced move back, by less than the latency | **A limit.** It is packet for packet a sender on a slower path, which any sender may be. Silence in both would leave no foreign stream playing. |

The check also found that only senders with their own clock were timed. One on show time that restarted at another rate was given an estimated offset, which fits any rate for a while:
96 kHz sounded for 0.5 s, and 50 kHz for 2.9 s of the 3 s that were sent. An estimate now waits for the pace too.
