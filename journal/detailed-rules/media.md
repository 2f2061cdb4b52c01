# Media

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/design/media.md) is shorter.

How a sample or a pixel gets from a sender's converter to a receiver's, once, at a fixed time.

```
converter ─ Sender ─ Packetiser ─┬─ red  ─┬─ PacketIntake ─ MergedStream ─ Playout ─ converter
 (capture)                       └─ blue ─┘  (checks and     (first copy   (one for   (fires at
                                              places a copy)  in time)      a route)   its time)
```

All of it but the converters is in `src/media/`, which does no I/O. `nodes::MediaEngine` joins it to the converters and the network.

## The engine and control

A device has two sides. The **media engine** captures, sends, merges and plays. It never allocates, frees, locks or waits. **Control**
(`nodes::Device`, `media::Receiver`) is all the rest: tables, keys, PTP, logs and disks. In an installed device the engine has the
process's main thread, and control has another. The sim and the rig run both on one.

| From control | How |
|---|---|
| a patch, senders, keys | Control allocates all that they need, and compiles them into small steps (`StepQueue`). The engine takes 32 steps a turn, and control frees what they replace. |
| the clock mapping | A triple buffer (`Published`). A lock that control has not renewed for 440 ms lapses: the engine plays on, marked, or mutes if it is set to. |
| sockets and joins | The same. Control's messages never reach the engine's sockets or rings. |

The engine hands back gaps through a bounded ring, and proofs of arrival, statistics and meters through single values. It chooses
a patch's stamp itself, so a patch that control publishes late still switches every output on one sample, and the reply names that sample.

`tests/blackbox/test_turn_work.py` counts the instructions that control adds to a turn, and `bench/control` times them.

### Rests

To be woken costs a lane more than to play a packet. So where the latency has room, the first lane sleeps through its packets.

| Latency | 5 to 9 ms | 10 ms | 15 ms | 20 ms | 28 ms or more |
|---|---|---|---|---|---|
| Longest rest | 1 ms | 2 ms | 3 ms | 5 ms | 8 ms |

- A rest ends 0.7 ms into a millisecond of show time, just after that millisecond's packets have come.
- It takes at most half of the margin with which the slowest stream has lately arrived. A rest that gathers nothing is the last, until a packet comes.
- A sound card or a program may take the sound before it fires. Such a device rests for a sixteenth of the latency, and only if it has many streams or a latency of 80 ms or more. So does a device with many streams under 5 ms.
- A packet that suddenly arrives within one rest of its deadline may be played too late. One that is delayed by up to 2 ms never arrives so late.
- No rest delays a packet that the device sends. But at 8 ms or more, an `even` picture of up to 12,000 packets a second leaves on whole milliseconds, with the sound.
- Before it sleeps, a lane lists the memory of its next turn (`Forecast`), and asks for all of it as it wakes.

On a memory port, a locked device's control also leaves PTP's messages until its next turn, for 50 ms at most. Their stamps are in the ring.
Its sleeps of 5 ms or more end up to 1 ms late, with a lane's, so that one timer interrupt serves both.

### Two lanes

An installed device that has two cores and a latency under 30 ms gives its engine a second thread, on the other half of its cores. `--lanes 1`
or `2` overrules that. The choice is made at start-up. The second lane, the **standby**, sends what is 200 µs overdue, and plays what the first lane has not.
Either lane may stall at any instruction.

| Where | The standby |
|---|---|
| On a kernel's interface, or with a sound card or a program | takes a turn every fifth of the latency. It has its own sockets or packet rings. |
| On memory ports, while the first lane [rests](#rests) | sleeps. The first lane tells both its switches when its next turn will have ended, and either wakes the standby if that time passes. The grace is 250 µs more than the lane has lately been late, and a tenth of the latency at most. |
| On memory ports otherwise | looks every fifth of the latency, and takes a turn only if the first lane is overdue. |

On a memory port both lanes read one ring, and the standby passes over all that the first lane has finished with.

| The lanes share | So that |
|---|---|
| each stream's next packet to send | a packet that both send is only one more duplicate |
| a claim for each packet of each route or [group](#groups-of-routes), made after its samples are written | it is recorded once, and is a gap only if neither lane played it |
| each patch's stamp, which the first to get there chooses | a cue switches on its sample while either is stalled |
| a foreign stream's offset, SSRC and packet size, as the first lane has proved them, and the packets that it has begun to put together | the standby cuts its packets just as the first lane would |
| the source and the place of each stream, as the first lane last accepted them | the standby plays nothing that the first lane would not |

The first lane alone reports gaps and proofs, so those wait for the end of its stall. The standby covers a foreign stream of sound for stalls of up to 200 ms,
which is the least time in which its offset can change. It does not cover foreign pictures, foreign packets of varying size or with an estimated offset, a stream
that the first lane has yet to hear, outputs that are [out of place](#when-two-times-meet), or a sound card's own thread. After a stall of over 4,096 packets, or of
about a second of video, the oldest are reported as gaps even if they were played. `corvane status DEVICE` and the log count the standby's takeovers, and `bench/lanes` measures what it gains.

### Groups of routes

A stream's routes at one device are a `RouteGroup`: each packet is claimed, timed and handed to the converter once for all of them, whatever their channels, outputs and delays.
Control makes the group with each patch, and the one before serves until that patch's stamp.

| Each route gets its own block instead | When |
|---|---|
| for one packet | a cue cuts it, a route has yet to begin or has noticed it as a gap, or the converter cannot play it on every route in time |
| always | the route has a backup, or was alone with its stream when it was patched, or the outputs go to a program or a recorder |
| on the whole stream | one of its routes plays [in parts](#starting-and-changing-routes) |

With two lanes the stream has one claim for each packet, which says either *played on every route* or *left to the routes*. A route leaves the packet so before it makes a claim of its own.
Evidence, gaps and counters are for each route in either case. A node that has no evidence, listener or `--verbose` makes no record of a packet.

### Vector code

Packet tags, the resampler and a card's conversions are written once with [Highway](https://github.com/google/highway), which picks SSE4, AVX2 or AVX-512 at run time.
Tags take a packet in each lane of a vector, and give libsodium's digests. Without AVX2, and for fewer than three packets, libsodium makes them.
A sender tags up to eight packets at once. A leg shows its lane the packets that are coming (`MediaTask::foresee`), and the first that needs a full check is hashed with the next seven.

## Streams

| | Audio | Video |
|---|---|---|
| Format | RTP L24, 48 kHz (ST 2110-30) | RFC 4175, 4:2:2 10-bit, progressive (ST 2110-20) |
| A packet holds | 1 ms up to 8 channels, 500 µs to 16, 250 µs to 32, 125 µs to 64 | up to three whole rows, or an even share of one |
| Stamp | its first sample | the start of its frame |
| Sent | when its last sample is captured | spread over the frame (`even`), or all at its start (`burst`) |
| Deadline | stamp + latency | stamp + one frame + latency |
| Fires | deadline + the output's delay, up to 6 s | deadline + the lip-sync offset, up to 6 s |

A 64-channel feed is one stream with short packets. Every packet holds all the channels, so they cannot slip apart.
A picture is one frame later than sound with the same stamp: delay the sound by a frame to put them in step.

Every packet has a **packet number**, counted from 1970, which never wraps. Its timestamp, sequence number and row
headers all follow from that number (`Cadence`, `Packetiser`). So the two legs carry the same bytes, and a sender that
restarts carries on as if it had only been silent. A sender that wakes from a pause skips what could no longer be played.
One that is too slow for its streams skips further, by up to half the latency, so that what it does send arrives in time.
After a skip, a device catches up on its audio with a head start of 128 KiB, or 4 ms if that is more, and then 10% faster than it sends, or 80 Mb/s faster if that is more.
After a shorter pause, and for video, that is 50% or 300 Mb/s.
The routes in force narrow that range, within 0.5 s of a patch. The faster speed falls to what they leave free on the sender's links. The slower one rises as far as all the streams on those links would fit together.

## The merge

A receiver works out a copy's packet number from its timestamp and its own clock. Sequence numbers play no part in that, and the
SSRC must be [the stream's own](live-show.md#identity). The first copy that arrives before the deadline goes straight into the converter, in any order. There is no active
leg: any copy that beats the deadline is good. `skew_window` is only the room that [admission](../../docs/manual/latency.md) keeps for a late one.

A ring for each stream remembers which legs brought which packets. It is settled 50 to 60 ms after each deadline, so that
a late copy can be told from a lost one, or 10 to 20 ms after it if both legs have brought a later packet and no copies are coming late. So **every gap is reported within 100 ms of its deadline** (or on waking from a
freeze), with its first packet, its length and its cause. A long gap comes in adjacent pieces.
Each is also noticed within 10 ms of its deadline, and if the power goes before its report, the evidence has it with the cause that was known then.

| Cause | Meaning |
|---|---|
| `lost` | no copy came |
| `late` | a copy came, but after the deadline |
| `waiting` | the route had yet to begin, and reports this once it has |
| `overrun` | a copy came in time, and this device handed it over too late, or its sound card had stalled or gone |
| `muted` | a copy came in time, but this device has `mute_when_unlocked`, and was unlocked when the copy came or when it should have fired |

Such a device's outputs fall silent within 10 ms of its saying unlocked, whatever their delay. What they were holding is reported when it should have fired.

Once a second each route reports its counters, over the packets settled so far:

- packets = `played` + `gaps`, and on each leg packets = `received` + `late` + `lost`. A copy that turns up within half a
  second of its deadline moves from `lost` to `late`.
- `duplicates` are further copies on one leg. `strays` are copies over 250 ms ahead of the clock, or too old for the ring.
- Arrival is the stamp of a frame's first bit, so a copy that straddles its deadline counts as an `overrun`.
- `skew` is the furthest apart that two copies came, positive when blue was later. `margin` is the least time that a
  first copy had in hand. Both are for the last second.
- `damaged_frames` are pictures with a gap in them. The gaps name the missing packets, and the display shows the rest.

## One sender

Where the show fixes a sender's addresses, no other's packets are taken. Elsewhere, and for foreign streams, a `SourceFilter` keeps to
one *source*, an address and an SSRC, on each leg, and compares the content of the two legs' copies.

In a plant with [keys](security.md#keys), a new source of the show's own stream must first show its **tag**: a keyed BLAKE2b digest of the
sender, the leg and that address, under the plant key. Each packet has red's tag and blue's as CSRCs, a pair for each of the sender's generations
of keys. No controller is needed. Where room is short the generations take turns. None is asked of a stream whose packets are over 1,396 bytes.

| A packet comes from another source, and | Then |
|---|---|
| that leg's source has been heard in the last 100 ms | It is refused. |
| only the other leg's has | It is played once one of its packets equals the other leg's copy. It is played at once in a sender's first 100 ms, or if its UDP port is the digest of its address and the other leg's. Our senders send from that port on both legs. A foreign source that goes on with the other leg's SSRC and sequence is played once that leg has missed two packets and 2 ms. |
| neither has | It takes the stream over. If it was already sending beside the old sender for 500 ms, it waits 2 s. |
| it is one of the last pair that agreed | It takes the stream back, unless a new pair has agreed for 1 s. |

If the legs ever differ, the newer source loses its leg for 10 s. A refused packet counts as `unwanted`, and makes any gap `wrong-stream`.
Refusals that go on for 2.5 s beside a stream that plays raise the `duplicate` alarm.

### Forged copies

A forger who has the sender's address passes those rules. So in a plant with keys, each packet has a **packet tag** for each of the sender's generations of keys:
a pair of CSRCs after the source's tags. It holds 56 bits of SipHash-2-4 over the header, the extension and the payload, and 8 high bits of the stamp, which the RTP timestamp lacks.
While a card lacks some of a stream's inputs, one more pair before those names the channels (`media/sender_info`).
A receiver checks the copy that it plays, and of a later copy only that its header is the same. [The journal](../packet-tags.md) has the cost.

A packet without a good tag is dropped, and raises the `duplicate` alarm. So is every packet from a sender of 0.1.0.
A packet of over 1,396 bytes leaves out the source's tags, and then its newer generations' tags, until it fits.

Without tags, a forged packet is played if it comes first. But every copy of the show's own streams is compared with the earlier ones,
and one that differs raises the `duplicate` alarm. Between the two legs nothing says which is right. A leg that brings two different copies itself is refused for 1 s, so long as the other leg works.
Copies are not compared across a silence of 50 ms, since a sender that restarts may use its packet numbers again.

A copy that is replayed one timestamp wrap later (24.9 h for audio, 13.3 h for video) does not lie on the grid of the show's own packets, and is malformed.
In a foreign stream it is dropped because its sequence number is too far from that of a packet in the last 100 ms.

## What a sender says

A sender's packets tell the latency, so that a receiver [can follow it](#a-change-of-latency).
Usually that takes no bytes. The sequence number is the packet number plus the latency in samples when the sender began (past a second, each unit is a millisecond), which
RFC 3550 allows. The rest goes in a header extension (RFC 8285, one-byte form), in every packet while it applies.
A packet with 1,440 bytes of audio has no room for ids 4 and 5, so its sender then tells no latency at all. Any other addition takes it up to 20 bytes past ST 2110-10's limit, though not past AES67's.

| Id | Bytes | Sent while | Holds |
|---|---|---|---|
| 1, 2 | 7, 3 | the sender is [renumbered](#when-two-times-meet) | by how much, and how long ago |
| 4 | 16 | the show has a controller, and the sender has only its file | zeros |
| 5 | 16 | the latency has ever been changed, or is not the one in the sequence numbers | the show's version that set it (52 bits), its first millisecond (42), and its samples from and before then (17 each) |
| 6 | 7 | the packet has no room for ids 1 and 7, which it replaces | the renumbering (6 bytes), and flags |
| 7 | 1 | the sender has not known show time to 250 µs for 800 ms, and sends no id 2. Beside id 6 it is a flag there | in its high four bits (beside id 6, those of the flags), a part of the [name of its time](#when-two-times-meet). The sequence number, modulo 8, says which |
| 14 | 1 | it is the sender's first packet of video | nothing |

## A change of latency

An apply that changes `latency` names a sample 600 ms ahead, which is the `at` of its reply. Each output whose latency changes plays the stamps before
it at the old latency and the rest at the new. A longer latency leaves silence for the difference, and a shorter one skips it.
The apply is acknowledged after that sample, and the next change waits for it.

Every packet also tells the latency that its sender has, and on whose word (`media/latency`). So a receiver that missed the
change makes it on the same sample, or when the first packet reaches it. If it was cut off while the latency grew, it may then play one millisecond at the old latency. One that has only its file takes the latency from
its senders, and its log says so.

| A receiver that has | follows |
|---|---|
| a controller's settings | a sender that tells of a later change. That lapses if for 1 s only other senders that a controller told are heard |
| only its file | any sender or neighbour that a controller told. Failing that, the first sender that it hears, unless another agrees with its file |

A device that a controller told speaks up when a sender's file, or a neighbour's older settings, give another latency. It sends a tagged
notice to the beacons' group every 200 ms, unless another device does (`nodes/latency_notice`). Devices that have only a file ask for one in the same way.
Once a latency has been changed, one device repeats its notice. A neighbour follows it if it has run that neighbour's version since power-up (`nodes/missed_latency`), and otherwise [asks the keepers](starting.md).
With no controller, notices of the same form (`nodes/notice`) say whether a failover is of this night (`nodes/failover_store`).

## Foreign streams

A stream that somebody else sends has a `Dialect`. Its packets first pass a `Repacketiser`, which widens their samples or
pixels and cuts them into packets of ours, from the pieces that either leg brings. `ForeignClock` gives them their
stamps, and its `DriftWatch` finds a sender whose clock is not ours. From the merge on there is no difference, and the counters are in our packets. [interop.md](interop.md) has the rest.

## Feeds from other clocks

A stream with an `sdp` takes its content from a `FeedInput`, in place of the converters. [The manual](../../docs/manual/feeds.md) says what the crew sees.

| Part | Does |
|---|---|
| `FeedInput` | keeps to [one sender](#one-sender), and to packets that last until the next one's timestamp. It takes another show's renumbering off the timestamps |
| `FeedBuffer` | holds the first copy of each sample, by timestamp. Both lanes write it and read it |
| `ArrivalFit` | estimates the sender's clock from the quickest packet of each 100 ms, over up to a minute |
| `FeedServo` | moves the read position towards that estimate. Its rate changes by at most 3.7 ppm each second, unless the delay is over 0.4 ms out |
| `FeedTracker` | plans that position 200 ms ahead, so the second lane covers a stall of that length, but not for unicast. It times the feed again once that has been 50 ms early for 0.4 s, or later than its buffer for 1 s without catching up |

A packet is sent only if every sample under its filter has come. Packets that go back over the last 6 s are taken for replays, and dropped.

## Starting and changing routes

A device sends and plays nothing until it has show time. A route then begins with the oldest packet that arrives in time,
or with that packet's picture. If none comes within 200 ms it begins anyway, and the whole wait is reported as a gap.
So is a shorter wait of over 5 ms, just after power-up or when a controller patches it, unless the sender has only just started. A sender says that by
the RTP marker of its first audio packet, or by id 14. A foreign sender cannot say it. One that has its own clock may take half the latency.
A route that takes over an output from another does not wait: any silence is a gap from its first stamp.
So, outside a scene, the [route protocol](routes.md#what-the-crew-can-ask) keeps the old route until the new stream has come.
If some of a route's outputs must first sound out a longer delay, the others begin without them, and it is reported in parts.

`Receiver::patch()` takes the whole list of routes and a stamp. Old routes play everything before that stamp and new
ones everything from it on, cut to the sample; routes in both lists are not touched. `prepare()` joins the new streams
first, so that a swap has no gap. A longer delay leaves silence for the difference and a shorter one skips it, so no
sample plays twice and no two overlap.

## When two times meet

Inside a device, samples and packets are counted by its [sample clock](timing.md#when-two-times-meet), and that count never jumps. Show time is
the count plus the device's **renumbering**, a whole number of milliseconds. A sender adds its renumbering to each timestamp. If that is not
zero, it also says how much it is, in a header extension of 12 bytes (RFC 8285, id 1: signed milliseconds in seven bytes). So every packet
says which captured sample it holds, and no loss can keep a renumbering from a receiver. Sequence numbers run on unbroken.
For video the renumbering is rounded down to whole frames, and the camera captures early by the rest. So its frames stay on ST 2110-10's grid, and displays follow with no pause.
For a second after a change of up to 250 ms plus the latency, a second element (id 2, three bytes) gives the age of that change in milliseconds.
Its highest bit says that the change came in the device's first 5 ms, before the stream's first packet.

The routes of one stream at one receiver share an `Alignment`, which places the sender's count in the receiver's:

| The output | When either end is renumbered |
|---|---|
| is silent | It begins on the right sample. Packets that come before they can have been captured are from another time, and it waits 1.5 s before it plays those. After such a small change at one end alone, or unequal ones at both, it waits 675 ms, until no other output can be in the old place unmarked. A receiver that is renumbered in its first 5 ms does not wait for that, and none waits for a sender that had sent nothing. For the first 20 ms after a change at one end, it can still begin in the old place, marked. |
| is sounding, and both ends move alike | Nothing is heard. It keeps its place while it waits 400 ms for the other end. |
| has sounded across the two times, as under a fault on timing alone, or plays a foreign stream on show time | It moves after those 400 ms. An early output pauses for the distance, and repeats nothing. A late one pauses for 2 ms, and skips the distance. Each reports a `realigned` gap. The outputs of the device's other streams stay where they are. |
| began under 2 s ago, after the repair but before the clocks met | It falls silent after those 400 ms, and then begins as a silent one does. |
| could not play in time in its right place | It keeps its place, marked, until it can. The alarm `out-of-place` says so, and its route is failing. It falls silent after 1.2 s if its sender is not on the old time either: early packets have shown that, or both ends know show time under a leader of ours, or the name of the sender's time shows it. It does not while its own clock may be out by the whole distance. |
| is late, loses its route, and has the same stream again before it has paused for 2 ms | It keeps its place too, if that is within 100 ms of its last packet. |

A time's **name** is 16 bits for its founding, which each term's id inherits.
Times that have only drifted apart have one name, so an output that cannot move between them falls silent.

A camera keeps its own frames, and only their timestamps change. A display shows each at its true time. One that was showing pictures
across the two times jumps to its place.

Scenes are armed in show time. One whose time is passed by a jump is applied at once, and one that has been applied stays so when time goes back.

## The stand-ins

A rehearsal attaches these to each device. A rack has no test signal or picture, and compares nothing.

- **Capture** refuses samples that have not happened yet, or that are over 2.1 s old, plus a picture's time.
- **Playout** reads true time afresh at each hand-over and refuses a block whose time has come. It compares every byte
  with its own copy of the source at that stamp.
- **The test signal** is white noise at -18 dBFS peak that differs for every stream, channel and millisecond.
- **A WAV file** (`wav =` in the show) loops from the show's `start`. Files of up to 24 bits travel bit-exact.
- **The test picture** is drifting colour bars under the stream's and the frame's numbers. Its lowest bits differ in
  every row of every frame.

`--listen DEVICE` saves what its outputs really fired:

| File | Holds |
|---|---|
| `listen/DEVICE.wav` | a 24-bit channel for each output, from the moment that the device has show time. Gaps are silence; time without power is left out. After 4 GB it goes on in `DEVICE.2.wav`, and so on |
| `listen/DEVICE.csv` | `sample,true_ns`: when each millisecond of the WAV began, from the history of the device's clock |
| `listen/DEVICE/display1-….png` | the first picture of each second, named for the true time at which it was shown. Missing packets are black |
| `listen/DEVICE/display1-….uyvp` | the same picture in all its ten bits, as RFC 4175's pixel groups. Missing packets are zeros |

## Limits

- In the show's own streams, audio timestamps must be multiples of the packet's length, and video must be cut into
  packets as ours is. Any other packet is counted as malformed.
- A copy of audio that is replayed exactly three timestamp wraps later (74.6 h) has the header of a fresh one. Only its [tag](#forged-copies) shows its age.
- A burst must fit the buffer of every port on its way.
