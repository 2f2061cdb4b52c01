# Unknown is not fine

**Problem.** Several answers were given with no fact behind them. `corvane check` called `gaps` held after a kill, and a reply said `late: false` for a box that had never been asked.
The show log ended a gap where its receiver had last spoken. Alarms blamed healthy senders, and the paths of a feed whose every packet arrived. The console showed green meters on a muted rack.
We knew from cases on native plants, and from working the console in Chromium at 390 and 1280 px.

**Rule.** It says what it does not know, and blames only what it can show.

## A feed's clock

| Option | Result |
|---|---|
| Compare the SDP's `ts-refclk` with our grandmaster | Not built. The SDP is stale after a takeover, two traceable grandmasters agree under different names, and `traceable` names none. |
| Read a trend from each route's `margin` at the controller | Not built. A feed that is too far off has no margin, and one that a swap waits for has no route yet. |
| Mark any step of 2 ms in the packets' age | [Tried earlier](bugs/bug-foreign-hiccup-fails-the-show.md): one hiccup failed the show for ever. |
| **Each receiver takes the quickest packet of each half second, for every foreign stream that it has joined** | Chosen. It keeps no baseline, so no hiccup lasts. It is a warning until packets are dropped. |

A drift is six like steps in a row, in windows of 0.5 s to 256 s. A new path is one step, and so is a stall.
On the bench, at a latency of 3.5 ms with 0.3 ms of jitter, 100 ppm is found within 5 s, with 2 ms still to spare. 1 ppm is found within ten minutes through 2 ms of jitter.
A steady lag cannot be told from a slow path, so the title says both until a drift shows.

## Loss

We first suspected the scoring of cables. The fault was before it: once a route had any gap, the lesser leg's whole loss was put down to that gap.
With 5% lost on both cables, 0.25% of packets are gaps, and each route was then sick on one leg only, by chance. So each leg accused one sender.
Now only the packets that were gaps are taken off.

The same shape came with rare loss: a stream that had lost nothing by chance cleared the receiver's cable. Under 8 packets, only the same stream's other routes now clear a cable.

## The rest

| Where | Choice, and what it costs |
|---|---|
| Show log | `gap-end-unknown`, when a receiver is lost or restarts before a status has shown the end. To tell gaps more often would cost statuses just when a dead desk silences hundreds of racks. A controller that restarts at that moment writes none. |
| `corvane check` | An end with no clean stop is a hole, so a copy made during the show holds nothing. Starts in one folder keep their numbers' order, since a calendar can be set back. Others are ordered by time. |
| A stream that is added live | Its sender left out `captured` for any stream that its first show lacked. The name goes into the segment's header, since a record holds no text and a new segment for each name would cost 8 KiB. |
| The wait for a table | Once it passes 0.5 s it is reported from the first moment with show time. A shorter one was a start, and no gap, [until later](bugs/bug-short-wait-for-a-table-was-unreported.md). |
| `late` | Left out of the reply to any edit of the show. To know it, each box would have to report when each version reached it. |
| `what-if` | `uncertain` for a wide route whose other source lacks an input, since the receiver does not say which. |
| The console's search | A stream's or a zone's whole name comes before part of a receiver's. To take all matches together would mute `box-drums` along with the outputs that play `drums`. |
| A reload | It warns, and sends nothing again: by then somebody may have unmuted on purpose. |
