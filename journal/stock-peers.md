# Other people's clocks and sound cards

## Stock PTP

The stock election had only met a scripted master. Running ptp4l and ptpd, and reading the code beside them, found these.

| Problem | How we knew | Now |
|---|---|---|
| We served UTC and called it TAI, on any machine whose kernel had not been told of the leap seconds. | ptpd read us as 0.3 ms off, not 37 s, under an Announce that said TAI. | The calendar adds 37 s in that case. |
| With that fixed, the two daemons were 37 s apart. | ptp4l takes the leap seconds off always, and ptpd only if they are marked valid. | They are marked valid. |
| The calendar was 0.33 ms fast. | ptpd's offset. It was read after start-up's work, and dated before it. | It is read as of the turn. |
| A boundary clock announced its own timescale over a stock leader's. | By reading: ptp4l on software stamps serves UTC as an arbitrary timescale. | Flags, offset and source are passed on. |
| A stock master that turned follower kept its claim for ever. | By reading: its Delay_Reqs counted as signs of life. | Only an Announce renews it. |
| A better grandmaster of ours took over after 250 ms, however rough its rate. | By reading. | It waits 1 s unless it is steady, as in the default election. |

A wrong guess: we first judged ptp4l by its log. `selected best master clock` names the best *foreign* clock, even when
ptp4l then leads, and so one contest seemed lost. The tests now ask it for its parent dataset.

**Refusing a clock** could go in the timing port, as ptp4l's `masterOnly` does. It went in the switch, before PTP is
handled at all, so it holds for transparent and unaware switches too, and against a guest that copies our TLVs. In a
stock election it is off by default, because that plant's grandmaster has to come in through some socket. In our own it is
now [always on](hostile-input.md#an-intruder-on-one-network).

**Not done.** Obeying AES67's one Delay_Req a second: the allowance for heat, ½ × 500 ppb × (1.4 s)², would be 490 ns of
the 500 that a lock allows. That is arithmetic, and was not run.

## JACK

The usual bridge steers a resampler by how full a queue is. That leaves the delay wherever start-up put it, so two
amplifiers would not fire together. Here the rings are indexed by show time, and the loop steers by when each period
began. The same pace serves both directions. The queue design was not built.

libsamplerate was taken over soxr because its ratio can be set in a step. The loop can then add up the position exactly,
and never has to ask how much the filter holds.

The first loop took each period's start from JACK's own smoothed clock. It made no click, but the pitch wandered by
200 ppm for seconds, and averaged 57 ppm flat where 20 was right. We put that down to late periods, which JACK's filter
spreads out. Lateness has only one sign, so the loop now takes the raw start, and the earliest in each 200 ms.
Six runs then gave 21 to 29 ppm. They lean high, probably because the loop is still settling 5 s after its start.

In two runs of four the dummy card stalled, for 38 and 50 ms, just as the test took a link down. The loop made up the
lost time at its limit of 1,000 ppm, with no click. The test now cuts a leg inside the bridge. After any stall the card's
rate is not known, so it then checks for clicks and skips the pitch, saying why.

Twenty ppm is only 11 samples in an 11 s test, and any buffer hides that. So "no click" proves little alone. The test
also measures the tone's pitch in show time, where it must be 20 ppm flat, and a modelled card runs at 300 ppm for a
minute, which is 18 ms against 7 ms of slack.

A second reader later undid all three of those concessions: the link goes down again, nothing is skipped, and the pitch
must be within 10 ppm. On quiet cores it passed four times in four, at 18.7 to 24.2 ppm, with no change to the loop. So the
stalls were probably a busy machine's, and not the link's.

### After an xrun

Those stalls hid a fault. A card that loses less than a period was paced back into step at 1,000 ppm, so that **its output was
up to 43 ms out for up to 43 s**, and said nothing. The test showed it as a pitch of 68 ppm, and we took that for the machine's doing.

| Option | Verdict |
|---|---|
| Jump whenever the lag passes a millisecond | No. A busy server's late periods would click. |
| Jump at once, at the server's word of an xrun | No. That period is late itself, and an xrun may lose no time. |
| **At that word, hold the pace, measure for 200 ms, and jump by the least lag if it is over two samples** | Chosen. |

At first it was still 1.5 ms out, and the pitch 63 to 430 ppm: the dummy server hurries its first period after an xrun, which passed for
the earliest. Those 50 ms are now left out. With the whole test stopped for 60 to 130 ms, once or twice in each run, eight runs
of eight then read 19.7 to 25.8 ppm. Xruns that keep coming less than a quarter of a second apart leave the pace held for as long.
