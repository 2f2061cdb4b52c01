# Real interfaces and other people's gear

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/manual/interop.md) is shorter.

## The native world

A device, a grandmaster or a controller can run on a machine's own red and blue interfaces, through real switches. It
is the same node code as in the rig and the sim. Only a controller needs the show file, whose `[[switch]]` blocks
only describe the real ones, and [may be left out](../../docs/reference/shows.md#a-show-without-switches). Other nodes [get their settings from it](live-show.md), and use `--show` until they do. Give them [an export](live-show.md#identity) for that.

```
corvane key new show.key
corvane key box show.key gm-main bar-amp
corvane grandmaster gm-main    --show shows/club.toml --red eth0 --blue eth1 --key gm-main.key --disk gm-main.disk
corvane controller  controller --show shows/club.toml --red eth0 --blue eth1 --key show.key --store routes.db
corvane device      bar-amp    --show shows/club.toml --red eth0 --blue eth1 --key bar-amp.key --disk routes --listen heard
corvane route add talkback bar-amp:3    # on the controller's machine
```

- **Addresses.** Any IPv4 address will do, from DHCP or link-local, and it may come late or change. Streams are then joined
  from any source. Give a sender `red_address` and `blue_address` in the show, and its streams are joined from those alone.
- **A strict `rp_filter`** would drop all of blue where both networks are link-local. So a node makes it loose on its own two
  interfaces, and says so. Without `cap_net_admin` its log gives the command.
- **Priority tags** (802.1Q with VLAN id 0) count as no tag. For a real VLAN, name its own interface.
- **Privilege.** PTP's ports are below 1024, hardware stamps need administration, and packet rings need raw access:
  `setcap cap_net_bind_service,cap_net_admin,cap_net_raw+ep build/corvane`. For a short latency, start it under `chrt --fifo 10`.
- **Media comes and goes through packet sockets**, which the machine's firewall does not filter. With `--sockets`,
  or without `cap_net_raw`, it uses UDP sockets, at [more cost](#against-the-peers). A device
  [rests](media.md#rests) between looks at them where its latency has room.
  A picture of 50,000 packets a second or more goes through UDP, in bursts of 12, and so do the packets of one period of a card or a program. A capture on its sender, or on a veth, shows each burst as one frame.
- **Sound in** is the stream's `wav` file, looped, or [a sound card](#sound-cards). A stream with neither is not sent, and raises the `input` alarm.
  With the laboratory installed, `CORVANE_TEST_SIGNAL=1` sends the [test signal](media.md#the-stand-ins) instead. **Sound out** is a card,
  or `--listen DIR`, which writes `NAME.wav` and, in `NAME.csv`, when each millisecond of it fired by the machine's
  `CLOCK_MONOTONIC_RAW`. Each start first moves the last recording into `DIR/NAME.take-1/`, `NAME.take-2/` and so on, and none is ever deleted.
  After a kill the files are whole, and lack about the last quarter of a second.
- **Founding.** A device plays as soon as it reaches a grandmaster. A lock also needs most of the [voters](timing.md#who-votes), or `corvane order declare-off`.
- **The log** says when a link, the clock's state or a route changes, and counts gaps each second. `--verbose` adds the
  clock's bound, every counter, and what the converters fired.
- **Evidence** of what it sent and played is [kept beside its disk](../../docs/reference/show-evidence.md), for `corvane check`.
- **Losing an interface**, by its carrier or by its removal, never holds up the other. One that comes back under the
  same name is taken up again within 50 ms, with its joins. A node starts if either interface is there with its fixed address, and goes back
  to a fixed address whenever it has it. A second node on the same interface and address refuses to start.
- **Joins** are source-specific and not limited by `igmp_max_memberships`. The switches need IGMPv3 snooping and a querier: [venue-network.md](../../docs/manual/venue-network.md) has all the settings, and a test for them.
  A node does not wait for a query: it repeats its joins when a carrier returns, and four times a second for a stream that is silent on that leg. With `cap_net_raw` it also reports a new join at once, and its streams every 5 ms once a leg has heard nothing at all for 0.5 s. So a stream that a switch dropped during a silent cut returns within 5 ms of the cut's end. It repeats PTP's every 2 s while that is silent, while it leads, and while it has no grandmaster with a quorum.
- **To try a night of faults** on these nodes, on one machine: [`corvane rehearse --native`](../../docs/lab/native-rehearsal.md).

### Clocks

A node's oscillator is the machine's crystal, and show time is a line over it inside the process. No clock of the
machine or of a card is ever set or steered. A time daemon may slew the machine's at any rate. If something steps one forward, only the stamps that may date from
before the step are ignored. After a step back, all are ignored for as long as the step was, or for 100 ms if it was longer or the clock is a card's.

| A leg's stamps | When | The clock allows | So it can say |
|---|---|---|---|
| the card's | it stamps PTP, and the node may turn that on and read its clock within 50 µs | 50 ns of noise, and half the time that reading its clock takes | locked, if the driver has `PTP_SYS_OFFSET_PRECISE` or a quick `PTP_SYS_OFFSET_EXTENDED`; else holdover |
| the kernel's | otherwise | 10 µs of noise, and half the round trip | unlocked as a rule: it plays, and claims nothing |
| the kernel's, on a veth | | 10 µs of noise | holdover at best |

The better leg decides. `setcap` does not open `/dev/ptp0`: install `deploy/60-corvane-ptp.rules`, and run the node in the group `audio`.
Under a stock master with one Sync a second it says
`holdover`, unless the show declares a lower `drift_ppb`. With `--disk FILE`, round trips and the ids of the last 64 orders are kept in `FILE.links`, the WAV files' place after a jump of show time in `FILE.files`, and the box's MAC addresses in `FILE.box`.

Each leg uses the best stamps that it has now. The log says which at each change, and why.

| A card | The leg | It returns to the card |
|---|---|---|
| has no clock yet | takes the kernel's stamps | within 2 s of the clock's coming, under any number |
| loses its clock, or refuses to stamp | takes the kernel's at once, with the alarm `stamps` | likewise, and at once when the link comes up |
| misses four stamps in a row, over 250 ms or more | takes the kernel's, with that alarm, and turns the card's stamping on again | when stamps have come for a second. It tries one departure a second |
| becomes slower to read | widens its bound. Beyond 50 µs it takes the kernel's | about 3 s after it is quick again |

A leg that has its carrier but gives no time for 4 s says so in the log, and raises the alarm `no-time`.

A grandmaster with `reference = true` takes `--reference /dev/ptp1`, a card's clock that something else keeps on TAI, or `--reference system`,
which counts as lost while the kernel says that it is not synchronised. See [timing](timing.md#an-outside-reference).

**The path for a card's stamps has never met real hardware.** It is tested on modelled cards, behind the system calls. `RandomCardFaults` takes three nodes through random sequences of those faults.

### What was tried

All on one machine, in network namespaces joined by veth pairs to two snooping Linux bridges, with kernel stamps and a
latency of 100 ms (`tests/blackbox/test_native.py`).

| | Result |
|---|---|
| a route patched with `corvane route add`; red pulled for 3 s and restored, then blue | bit-exact, from first sample to last |
| red's interfaces deleted and made again, then the blue bridge deleted | bit-exact |
| junk on red, to the media and PTP ports, as fast as one Python process sends it | bit-exact |
| 401 source-specific joins on each interface | all held by the bridges; only the last of them had a sender, and it played |
| two devices 40 ppm apart, through those pulls | fired within 7 µs of each other, each claiming a bound of about 10 µs or more |

### Against the peers

[benchmarks.md](../earlier-benchmarks.md#the-latest-runs) has the streams that one core plays, beside GStreamer's. These are single runs on four cores of a busy machine. [The journal](../native-receiver.md) has every attempt.

| | corvane | The peer |
|---|---|---|
| `bench/receivers`: the share of a core for 200 dual-leg stereo streams | 22% from rings, 77% from sockets | |
| `bench/failover`: from a leader's death until all follow the backup, median of eight | 0.53 s | ptp4l 1.03 s by default, 0.48 s at our Announce rate, 0.36 s at its limits |

The kernel's delivery of each packet, which includes the copy into our ring, runs on another core and is charged to neither.

## Streams in and out

```
corvane stream list                               # the show's streams, and those that others announce by SAP
corvane stream sdp drums > drums.sdp              # for other gear to play
corvane stream sdp drums --leg red > drums-red.sdp   # for gear that cannot take two legs
corvane route add dj bar-amp:1 --sdp dj.sdp       # a foreign stream, under a name of your choosing
corvane route add dj bar-amp:1 --sap              # one that `stream list` shows, unless the show has that name too
corvane route add 'WALLBOX : 2:1-2' bar-amp:1 --sap   # channels follow the whole name, which may have colons of its own
```

**Out.** Our SDP has both legs (`a=group:DUP red blue`), their source filters, the present grandmaster and
`a=mediaclk:direct=0`. In a plant with keys, `a=x-corvane-plant` has the key file's `plant` number, which tells two plants with one show file apart. On real interfaces, and in a show with a wall socket, each device announces its streams to
239.255.255.255 on both networks, and again on each with that leg alone, as `drums (red)`, for gear that cannot take two: at once, then ever more seldom down to every 30 s, and afresh after a change.
Any change of an SDP, such as a new grandmaster, raises the version in its `o=` line. A stream that an apply removes is withdrawn by a SAP deletion.
The `a=extmap` lines declare [our header extension](media.md#what-a-sender-says).
[in-ears](../../shows/in-ears.toml) shows 64 channels and 125 µs packets, at a latency of 0.5 ms.

**In.** Audio from another clock, and unicast, is [taken in as a feed](../../docs/manual/feeds.md). The rest of this section is about direct patches. A foreign route is added, swapped, delayed, saved in scenes and kept on both disks like any other. It holds its
own copy of the description, so no later announcement can change what it plays. `route export` writes it as a `[[route]]`
with an `sdp`, and adds `-foreign` to a name that one of the show's streams has too. `corvane check` [judges](../../lab/checker/README.md#play) all of it that a receiver can witness.

| The SDP has | Then |
|---|---|
| L16 or L24 at 48 kHz, up to 64 channels | Packets may be of any length that fits one frame, and begin on any sample. An `a=ptime` that gives over 1,460 bytes of audio is refused. |
| RFC 4175, progressive 4:2:2, 8 or 10 bits | Rows may be cut anywhere. Each picture goes to the nearest frame of show time. |
| two sections in an `a=group:DUP` | The first is red and the second blue, and they are merged. Each may have its own payload type and SSRC. |
| one of those two with `a=inactive` | Only the other leg is listened for, and the route ends as `unprotected`. Patch it again once both are on. |
| one section with two sources in its `a=source-filter` | Likewise: the first source is red and the second blue. |
| several payload types, or sections that are not audio or video | The first type that can be played is taken, and those sections are passed over. |
| one section | It is listened for on both networks, or with `a=mid:red-only` or `blue-only` on that one, and the route ends as `unprotected` (exit code 3). |
| `a=ts-refclk:ptp` and `a=mediaclk:direct=N` | It plays at its timestamps less N, in step with everything else. If they are not show time, it does not play, and [an alarm](#a-senders-clock) says so. |
| no such lines, or a section that overrides the session's | It has **its own clock**, and `route list` says so. |
| one of the show's own groups | That stream is routed, if the SDP is its own: it has that stream's session id and our `a=x-corvane-plant`, or else its source and format. Otherwise it is refused, as it always is with another plant's number. |
| anything else | An error that quotes the line, and no change. `stream list` shows the last SAP packets that were refused. |

`stream list` keeps a name's letters. Control characters, and bytes that are not UTF-8, show as `%XX`. A name of over 64 bytes ends with a digest, and a stream
with no name is listed by its group. A new version of a session replaces the old. A stream is forgotten at its deletion, or after ten of its announcer's intervals: from 5 minutes to an hour.

A sender on show time may **restart with another offset**. A receiver takes the first of these that the packets fit, within 200 ms:

1. The offset that the sender announces by SAP, from its own address.
2. The offset in the route's SDP.
3. An offset that anyone else announces.
4. If the SSRC is new and the receiver heard the sender before, the offset that gives the packets their usual age. That is exact unless the sender's own delay has changed. Audio must first show its sample rate, as below.

Packets that come 5 to 250 ms before their stamps (for video, a picture more than 5 ms) are silent until their sender announces its offset. The gap says `wrong-stream`.
If a sender always sends that early and has no SAP, add its lead to the offset in the route's SDP.

An audio packet is played only if its format is borne out: a packet must last until the next one's timestamp. So a sender's first packet, or its first
of another size, waits for the next. A sender in another format is silence, and a `wrong-stream` gap. A second sender on the group is [refused](media.md#one-sender).

A stream with its own clock plays one latency after its packets come, bit-exact and not resampled. Each receiver
starts its own count, so two are not in step to the sample. When the sender has drifted by about half the latency, or
starts again, the stream *slips*, and that is reported as a gap. At 20 ppm and a latency of 4 ms that is up to 35 times
an hour, and at 100 ms twice. The latency should be twice the sender's jitter, which for ffmpeg is tens of milliseconds.
Either leg plays on alone with no slip, if the slower is within the latency or the quicker [at most 200 ms ahead](../../docs/reference/limits.md).

Only its pace shows such a sender's **sample rate**, so its audio is silent until that pace is within 1% of 48 kHz. That takes 40 ms for a steady sender,
and from 0.5 s for one that jitters as ffmpeg does. The wait is reported as a gap if the route has begun meanwhile. A sender at another rate is never heard, and its gap says `wrong-stream`.
One whose rate changes in mid-stream falls silent within 2 s, or about 3 s if it is under 2% out. A sender that slips by over 40 ms in a stall, or takes over a second to make one up, is silent until it has.

### Recipes

The peer's machine needs a route for the groups: `ip route add 224.0.0.0/4 dev eth0` on red, and
`ip route add 239.2.0.0/16 dev eth1` on blue. ffmpeg plays one leg: `-map 0:0` is red and `-map 0:1` blue.
GStreamer merges both. Its two sockets share a port, and Linux's early demultiplexing then gives both legs to either one
at random, so that it plays one leg or none: turn that off, as below, or else give it `stream sdp --leg red`. Its sockets
are too small for 125 µs packets unless they are enlarged, which `net.core.rmem_max` must allow.
**In a plant with keys, use `udpsrc`**, with the groups and format from the SDP. `sdpdemux` and `rtpbin` take each packet's tag for
two new sources, and stall after a few seconds.

```
# They play ours
ffmpeg -protocol_whitelist file,udp,rtp -buffer_size 4000000 -i drums.sdp -map 0:0 -c:a pcm_s24le drums.wav
ffmpeg -i sap://239.255.255.255 -map 0:0 -c:a pcm_s24le first-announced.wav
ffmpeg -protocol_whitelist file,udp,rtp -buffer_size 4000000 -i camera.sdp -map 0:0 -c:v ffv1 camera.mkv
sysctl net.ipv4.udp_early_demux=0
legs="sdpdemux name=legs udpsrc0::buffer-size=4000000 udpsrc2::buffer-size=4000000
  legs. ! both. legs. ! funnel name=both forward-sticky-events=false ! rtpjitterbuffer"
gst-launch-1.0 filesrc location=drums.sdp ! $legs ! rtpL24depay ! filesink location=drums.s24be
gst-launch-1.0 filesrc location=camera.sdp ! $legs ! rtpvrawdepay ! filesink location=camera.uyvp

# The same in a plant with keys, for a stereo stream on the groups $red and $blue
leg="port=5004 buffer-size=4000000 caps=application/x-rtp,media=audio,encoding-name=L24,clock-rate=48000,channels=2"
gst-launch-1.0 udpsrc address=$red $leg ! both. udpsrc address=$blue $leg \
  ! funnel name=both forward-sticky-events=false ! rtpjitterbuffer ! rtpL24depay ! filesink location=bar.s24be

# PipeWire: libpipewire-module-rtp-source, with sap.ip = 239.255.255.255, finds "drums (red)"

# We play theirs
ffmpeg -re -i set.wav -ar 48000 -c:a pcm_s24be -metadata title=dj -f sap sap://239.69.0.2:5004
ffmpeg -re -i film.mkv -an -r 25 -pix_fmt yuv422p10le -c:v bitpacked -sdp_file film.sdp -f rtp rtp://239.69.1.1:5004
echo a=framerate:25 >> film.sdp     # which ffmpeg 5.1 leaves out
gst-launch-1.0 filesrc location=set.wav ! wavparse ! audioconvert dithering=none \
  ! rtpL24pay pt=96 min-ptime=1000000 max-ptime=1000000 \
  ! multiudpsink clients=239.69.0.3:5004,239.2.69.3:5004 auto-multicast=false
```

GStreamer writes no SDP. For that last, which sends on both networks, it is:

```
v=0
o=- 1 0 IN IP4 10.1.0.99
s=dj
t=0 0
a=group:DUP red blue
m=audio 5004 RTP/AVP 96
c=IN IP4 239.69.0.3/32
a=rtpmap:96 L24/48000/2
a=mid:red
m=audio 5004 RTP/AVP 96
c=IN IP4 239.2.69.3/32
a=rtpmap:96 L24/48000/2
a=mid:blue
```

### What was tried

Debian 12's ffmpeg 5.1 and GStreamer 1.22, in namespaces on two snooping bridges, with noise for sound and a latency of
100 ms (`tests/blackbox/test_foreign_streams.py`). Pictures were 128x72 at 25 a second. No hardware was tried.

| | ffmpeg | GStreamer |
|---|---|---|
| plays our stereo in 1 ms packets | bit-exact: from red, from blue, and found by SAP | bit-exact from both legs, from its first sample, and on through the loss of red |
| plays our 64 channels in 125 µs packets | likewise | likewise |
| we play its L24 | bit-exact, from its own SDP | bit-exact and `acknowledged`, on two legs |
| we play its L16 | bit-exact, found by its SAP | bit-exact, in 4 ms packets on blue alone |
| those four routes, once the receiver has restarted with no controller | bit-exact | bit-exact |
| shows our pictures | equal in all ten bits, to each that our display kept | likewise, and to ffmpeg's in between |
| we show its pictures | equal, from 10 bits and from 8 | equal, from 10 bits |

PipeWire 0.3.65 finds our stereo by SAP and plays it, on red alone or on blue alone (`test_pipewire.py`). It resamples, so that is not bit-exact.
That version cannot step over an RTP header extension, as RFC 3550 requires. So it **cannot play a stream while that [has one](media.md#what-a-sender-says)**: after a change of latency, or from a renumbered sender, one that has met no controller, or one that has lost show time. In a plant with keys our packets also have CSRCs, which a receiver must step over.

Neither peer was on show time. For that case a script sent our own stream back as L16, 77 samples to a packet, with
an offset. It played on the very same samples as the original.

### A sender's clock

Each receiver times the quickest packet of every half second against its stamp. The alarm `feed-clock` names the stream, and says by how much it is off.

| The packets | Then |
|---|---|
| come over 2 ms before their stamps | The sender is ahead. |
| come over 20 ms after them, or use over ⅝ of the latency | The sender is behind, or its path is that slow. A picture may take a frame's time more. |
| have drifted steadily by a packet's time, and by 2 ms or 1/16 of the latency more | The clock drifts, and the alarm gives the rate. For a stream with its own clock, ⅜ of the latency is enough too. That takes at least 3.5 s, so a drift that uses up the latency sooner is not told first: 200 ppm at 2 ms does. A drift that needs over 25 minutes for those 2 ms or that sixteenth is found only by the first two rows. |
| come later and later, and have under 1.3 ms of the latency left | The sender is behind, or its packets are that late. |

The alarm is a warning while the stream plays, and `failing` once its packets cannot be played. The route's reason then names the clock too.
A sender that stamps by PTP but sends on a timer of its own holds each packet for up to a packet's time, which is why a smaller drift is not blamed on its clock.
A stream that claims show time is not followed as it drifts, so it falls silent in the end.

### Limits

- A direct patch is multicast only, with one source to a leg. No interlace, RTCP or jumbo frames.
- Nobody sees a foreign stream sent, so `corvane check` never counts one of its gaps as avoidable.
- An exported route with one leg is listened for on both networks, even if NMOS had named only one.
- A foreign stream counts against the links from the root down to its receiver. Its way up is unknown.
- A device that is switched off withdraws no announcement. Listeners forget it after some minutes.
- An unannounced move back by less than the latency [looks like a delay](../foreign-pace-and-offsets.md#two-runs-that-look-alike), and plays that much early. One ahead that leaves the packets under 5 ms early plays that much late. Neither raises an alarm, unless it passes [the bounds above](#a-senders-clock).
- Of two copies on one network (RFC 7104's temporal redundancy) one is played, and the other counts as a second sender.
- SAP has no authentication. Only the address that sent an announcement, or its originating source, can change it, and a name that two claim gives neither.

## Stock PTP

We speak PTPv2 over UDP, two-step, with end-to-end delay, and follow one-step masters too. A master's intervals are read from its messages.
Another maker's master gets plain Delay_Reqs of 44 bytes. After the first five, they come no faster than its Delay_Resps allow. The Syncs in between keep the lock.
If one is beyond the clock's bound, a Delay_Req goes at once, which tells a step of the master's time from a queue. That adds at most one request in 32 for Syncs that are over about 45 µs out, and one in 32 for the rest.
Without such a request a step shows [at the second Sync](../../docs/reference/limits.md). After a step of under 45 µs, the lock returns in about ten Delay_Reqs.
The rarer they are, the less heat a lock survives, so allow at least one a second.
A leader in another domain, or one that uses peer delay, gives no time. The node's log and the alarm `no-time` name that cause.

### Profiles

| `ptp_profile` | Domain | Announce | Its range | Sync | Election | Metadata |
|---|---|---|---|---|---|---|
| `"none"` | 0 | 125 ms | to 16 s | 125 ms | ours, with votes | |
| `"aes67"` | 0 | 2 s | 1 to 16 s | 125 ms | IEEE 1588's | |
| `"st2059-2"` | 127 | 250 ms | 125 ms to 2 s | 125 ms | IEEE 1588's | once a second |

`ptp_domain`, `log_announce_interval` and `election` overrule these. For AES-R16's common ground, take `"aes67"` with `log_announce_interval = 0`.
In a stock election, a port sends three Announces at once when it begins to serve or its leader changes. Between Announces, our own clocks get theirs in Signaling messages.

**ST 2059-2's synchronization metadata** comes from each master port of our grandmasters, and our switches pass it down. Its frame rate is that of
the show's first video stream, or 25. Its local offset is `time_zone_minutes`, less the leap seconds. It says `free run` unless the
grandmaster has a [reference](timing.md#an-outside-reference). It schedules no jump and no daily jam, and our nodes do not read it.

**Management.** Each clock answers a GET of its default, current, parent, time properties and port data sets, up to 20 times a second.
A SET gets `NOT_SETABLE`, and anything else `NOT_SUPPORTED`. A port on a spare path shows as `PASSIVE`. Our switches pass no request on.

```
pmc -4 -i eth0 -d 127 -b 4 'GET PARENT_DATA_SET' 'GET PORT_DATA_SET'
```

**Serving.** Any follower can take its time from our grandmaster, our switches or a wall socket. These two only watch:

```
ptp4l -i eth0 -S -m --slaveOnly 1 --domainNumber 127 --logAnnounceInterval -2 --free_running 1
ptpd -i eth0 --slaveonly --domain 127 --noadjust --verbose
```

Our grandmaster's dataset is its two priorities, class 248, unknown accuracy, and a variance of `0x6000`, which is 15 µs. It founds TAI.

**Following.** Name the profile. The show then needs no grandmaster of its own. Give the other grandmaster a `priority1` below 128, unless it has a
reference, and start it first: a device's clock is set once, and after that only slews, at 2 s for each millisecond. Sound follows at once, and
`corvane order set-clock` sets the clocks again.

```
ptp4l -i eth0 -S -m --priority1 1 --domainNumber 127 --logAnnounceInterval -2 --logSyncInterval -3 --free_running 1
```

**Guests' clocks.** In our own election no stock clock is ever followed, whatever it claims. In a stock election the
best dataset leads, from any port, except from a `[[wall]]` with `refuse_clock = true`. That one is only served.

### Behind boundary clocks

Other makers' boundary clocks drop our TLVs, so the show must name their profile. Without that no device gets a time, and the alarm says so.
The switches need nothing but the profile: no path trace and no fixed port roles. Their `priority1` must not be lower than our grandmasters'.

| Rule | Why |
|---|---|
| A device sends no Announce. A grandmaster announces only itself. | No dataset passes between red and blue, so none can circle after its owner's death. |
| A backup that hears a worse clock on one network announces itself there, with the time that it follows on the other. | Both networks keep one time when the leader has lost a leg. Nothing else crosses, so cable every grandmaster to both. |
| A grandmaster that starts, wakes or is plugged in again sends no Announce or Sync until it has the running time, or has listened for four Announce intervals (2.5 s at least). One that wakes, is plugged in again or gives up a time that was only a guess listens for only 625 ms if both its cables lead to boundary clocks of ours. So does one that starts after others have proposed, and heard no time, for that long. | The switches would follow its better dataset to a wrong time. |
| Behind a boundary clock, a clock is set only once that switch's time has held for 3 s. Sound does not wait. | A switch announces a new grandmaster before it steps to that one's time. |
| A leader with IEEE 1588's default dataset is taken for a switch that no grandmaster reaches. Devices play by it, but it sets no clock and gives no lock. | Every island has such a leader. |
| A grandmaster adopts such a switch's time, unless that is a year behind its calendar or 10 s from its reference. | The switch may be holding show time over, or may never have been set. |

| `bench/stock-switches`: two tiers of ptp4l 3.1.1 on red and on blue. Median and worst | Ours | ptp4l grandmasters, our devices | ptp4l throughout |
|---|---|---|---|
| ST 2059-2, grandmasters on the core, 30 takeovers | 1.17 s, 1.41 s | 1.52 s, 1.75 s | 1.71 s, 1.94 s |
| ST 2059-2, grandmasters on two edges, 30 takeovers | 2.02 s, 3.14 s | 2.37 s, 3.41 s | 2.42 s, 3.41 s |
| AES67, grandmasters on the core, 10 takeovers | 8.91 s, 10.84 s | 11.64 s, 12.05 s | 10.87 s, 12.37 s |

Sound was bit-exact throughout, at a latency of 500 ms on a busy machine. For a takeover within 2 s, use ST 2059-2 and put both grandmasters on the core.
The rest is the switches' own timers ([every run](../stock-switches.md#speed)). [venue-network.md](../../docs/manual/venue-network.md) has what to ask of an engineer. No ptp4l was allowed to steer its
clock, so **no real switch's servo has been tried**: show time's course through a takeover is tested only against a model (`tests/timing/stock_switches_test.cpp`).

### What "locked" can mean without our TLVs

| | With them | Without |
|---|---|---|
| The bound is from | show time, along the whole path | the neighbour's clock, plus 50 ns for each boundary clock up to the grandmaster. That is G.8273.2's class A, and nothing checks it |
| Two islands | cannot both say locked, under our grandmasters | cannot either. Each voter sends its vote to 224.0.0.200, UDP port 5321, and a host says locked only while most follow its own grandmaster. Otherwise it says `holdover` |
| A dead leader is noticed in | 0.44 s | three or four of its Announce intervals, and up to one more for each switch. Devices stay locked to the switches meanwhile |
| A takeover | keeps phase and rate | does so when the new leader is ours |

With the kernel's stamps a follower never says `locked`. A stock follower of ours learns nothing of our bound or state: the class is 248 throughout.

### What was tried

All with keys and software stamps, under both profiles, on one machine whose clock is the truth. No peer was allowed to steer a clock, so their servos were not tried.
`tests/blackbox/test_stock_ptp.py` runs the installed versions, or the linuxptp in the folder that `LINUXPTP` names. The figures are from one run of each, across a Linux bridge.

| Peer | It follows our grandmaster, and reads it to | It leads a device, whose true error is at worst |
|---|---|---|
| linuxptp 3.1.1 (Debian 12) | 12 µs | 6 µs |
| linuxptp 4.2 (Debian 13) | 9 µs | 7 µs |
| linuxptp 4.4 (from source) | 7 µs | 9 µs |
| ptpd 2.3.1 (Debian 12) | 14 µs | 11 µs |

These were run with each version of linuxptp too.

| | Profiles | Result |
|---|---|---|
| ptp4l and ptpd follow through a rig's boundary clock, beside a guest with `priority1` 0 | both | both choose our grandmaster, with the switch as parent |
| ptp4l leads in another domain, or with peer delay | ST 2059-2 | the device's log names each cause |
| ptp4l against our grandmaster, with each of the six fields deciding, each way | ST 2059-2 | both name IEEE 1588's winner in all 12 |
| a guest leads a rig in a stock election, and a better one is refused | ST 2059-2 | ptp4l gets the first one's time and timescale through our switch |

`tests/blackbox/test_ptp_profiles.py` reads the intervals and the metadata with tshark, and the data sets with `pmc`.
On a segment shared with our devices, ptpd logs `received truncated message` for each of their Delay_Reqs to a master of ours, which are
longer than its buffer. It carries on.

## Sound cards

`--card hw:0` drives that ALSA card, with no sound server. Output N is the card's channel N. [install.md](../../docs/manual/install.md) makes that a service.
With `--jack` it is a client of a server that is running already. It has `STREAM_1` and up for each of its audio streams without a `wav`, and `output_1` and up. A stream that is called `output` has `output.in_1` and up. A route to an output whose port the server refuses is a gap.

The show keeps each channel's [`card_inputs`](../../docs/reference/shows.md), so an apply, a restart or a spare moves no microphone. A new channel takes the lowest input that is free,
and `show diff` and `route export` name it if that is out of order. A box with an empty disk sends by its own file, and its outputs are [silent](starting.md), until a controller answers. So give it an export, or no file.
If that file has been applied and gives a stream other inputs than the show does, a receiver that a controller has told is silent meanwhile, with a `wrong-stream` gap.

```
corvane device bar-amp --red eth0 --blue eth1 --key bar-amp.key --card hw:0 --period 64
corvane device bar-amp --red eth0 --blue eth1 --key bar-amp.key --jack --connect      # with PipeWire: pw-jack corvane ...
```

**The show's latency runs from socket to socket.** An input is stamped with the time at which it reached the card, and an output leaves the card
at its time. Each port counts the delay that ALSA or JACK reports for it, and follows when JACK changes that. So racks with different buffers are aligned.

- **Trim.** A driver may not know the delay of a card's converters. Measure it with `jack_iodelay`, and give what the log does not already count, in samples, as `--input-trim` and `--output-trim`.
- **Budget.** An input takes its reported delay and about 0.6 ms out of the latency, and an output its reported delay, a period and 0.5 ms. With `--card` and periods of 64 frames
  that is 2.0 and 3.2 ms. The log gives the figures, and says when they leave no time to play. Up to 2 ms of a period's packets leave at once. `bench/sound-cards` measures what a machine holds.
- **Resampling.** The card keeps its own crystal and may have any rate. Errors are 118 dB down, up to 20 kHz. At a rate other than 48 kHz, a delay is rounded to a sample of show time.
- **Word clock.** Give `--word-clock` if a 48 kHz card is clocked from show time. Its samples then pass bit for bit, and each end takes 0.46 ms less of the latency.
  For up to half a second after a start or an xrun it slides into place through a short filter, which is up to 1.1 dB down at 12 kHz.
  If it drifts by two samples, it is resampled until it has kept step for 2 s, and takes the 0.46 ms again. A latency with no room for that then has gaps.
  The log says so, and also if the card has not kept step within a minute.
- **An xrun** in which the card loses time breaks the sound once, for as long as the server stalled and up to two periods. The card jumps at once, slides the last
  quarter of a millisecond within half a second, or about 40 periods if those are long, and then has the delay that it had. The log says so. What the outputs skip is an `overrun` gap,
  and so is all that is due while the server is stalled or gone. What is handed over from the xrun until the card is known to be in step is marked unlocked.
- **An output that the card lacks** gives its route gaps under `--card` or `--connect`, until its port is joined to something. The route's other channels sound.
  `--connect` joins the first card whenever it is plugged in, but not a second that comes late. Each channel number keeps the port that it first had, until that card has gone and you have joined its ports to another.
  Meters show what is offered to the card, whether or not it is played.
- **An input that the card lacks** raises the `input` alarm. A stream with none of its inputs is not sent, so a backup source takes over. One with some is sent, with silence on the rest, and the routes of those channels fail over 20 ms later.
- **If the server or the card goes**, the device takes it again within a second of its return. JACK's connections are made again as the card's or the other programs' ports appear.
  A card that is away is replaced by another card, or by a program that passes the sound on, but not by a recorder or a meter. An output that is joined to two cards has gaps only while both are away, and the `output` alarm while one is. A change of PipeWire's rate costs a gap of under a second.
  If an ALSA card returns with one direction busy, the other runs, and both restart once it is free.
  A packet that the card did not deliver in time is not sent, so its receivers report a gap, and the `input` alarm names the device.

| What was tried, on JACK's dummy card (`tests/blackbox/test_jack.py`) | Result |
|---|---|
| two servers with periods of 256 and 1,024 frames, declared delays of 128 and 1,500 and a trim of 37, timed from outside; on a fake clock | 0.04 samples apart, and 0.04 from the latency |
| the same on the wall clock, with the kernel's stamps, on an idle virtual machine; five runs | at worst 0.37 to 0.69 apart, and 0.17 to 1.38 from the latency, so one run failed. The devices claimed bounds of 6 to 8 µs |
| two tones for 11 s, with show time 20 ppm off the card and each leg taken down for 1 s | no click |
| a modelled card at 48 and 44.1 kHz, 300 ppm off, for a minute (`tests/native`) | no click |
| a modelled server that stalls at seeded times, and then restarts, hurries or catches up, at three periods (`tests/native`) | one break for each stall, and back within two samples |
| `--card --word-clock` on two cards that an ALSA plug-in models, in six sample formats, with an xrun and an unplugging (`test_alsa.py`) | every bit, within a sample of the latency |

No real card has been tried, and `pw-jack` only with no card.

## A socket in the wall

Outside gear joins a rig through a `[[wall]]` node, which takes a red and a blue switch port:

```toml
[[wall]]
name = "guest"
switch = "foh"
```

It is plugged in whenever an interface called `guest-red` or `guest-blue` exists: one end of a veth pair, a tap, or a
network card. That needs `cap_net_raw`, or the ownership of the tap. In the sim nothing is plugged in.

```
ip netns add visitor
ip link add name guest-red type veth peer name eth0 netns visitor
ip link set dev guest-red up
ip -n visitor address add 10.1.200.1/16 dev eth0
ip -n visitor link set dev eth0 up
ip -n visitor route add 224.0.0.0/4 dev eth0
corvane up SHOW
```

The guest gets the streams that it joins, PTP from its switch, and answers to its ARP requests. What it sends reaches
whoever joins it. `tests/blackbox/test_wall_socket.py` shows that with the kernel's IP stack as the guest, on a veth and
on a tap.

The socket passes frames on once a millisecond, which PTP cannot see. So a guest's clock can be about half a
millisecond out. Our devices do not send unicast to guests.

## NMOS

`--nmos` presents the devices through IS-04 and IS-05, and [nmos.md](nmos.md) has the recipe. AMWA-TV/nmos-testing at
264fb7a was run by hand on 5 January 2027, against a rig with two senders and three receivers.

| Suite | Pass | Fail | Warning | Not implemented | Not run |
|---|---|---|---|---|---|
| IS-04-01, by mDNS | 49 | 0 | 0 | 11 | 14 |
| IS-05-01 | 59 | 0 | 2 | 0 | 20 |
| IS-05-02, with `SDP_PREFERENCES` set to our pictures, as the tool asks | 53 | **3** | 0 | 0 | 17 |
| IS-05-02, with the tool's defaults | 52 | **4** | 0 | 0 | 17 |

| | Why |
|---|---|
| IS-05-02, 09, **fails** | It turns a sender off, and then moves it to a group of the tool's choosing without reading `/constraints`. The show file fixes every sender, so that no click can silence a stream for all its receivers, and the answer is 400. |
| IS-05-02, 10 and 11, **fail** | They do the same, and then ask for unicast, though our senders say that they are `rtp.mcast`. |
| IS-05-02, 18, fails by default | Its default video is interlaced, and we take only progressive. |
| IS-05-01, 28 and 30, warn | They read `/active` within 100 ms of the time of a scheduled activation. Ours shows a little later, once the receiver has reported. In a run whose show time began up to half a second from the tool's clock, 29 warned too. |
| Not implemented | All optional: the deprecated `/target` (2), `attached_network_device` (1), and BCP-004-01's capabilities (8). |
| Not run | Authorization by IS-10, the other kind of DNS-SD, and what the tool calls manual or not applicable. Also SDPoker, which was not installed. |

The tests and the schemas were AMWA's, unchanged, with `ramlfications` 0.1.9 and `jsonref` from their sources. `xeger`,
which these suites do not use, was an empty module, and Debian's older `zeroconf` was called without `strict`.
[nmos.md](nmos.md#running-amwas-suites) says how to repeat the runs.
