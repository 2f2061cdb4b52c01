# Foreign streams

## The problem

Our receiver is quick because it assumes so much: every packet is one length, begins on a grid counted from 1970, and
bears show time. ffmpeg keeps none of that. It fills each datagram, starts at a random timestamp, and sends by its own
clock. Our routes assumed as much again: a stream was a position in the show's list.

## Recut, or loosen the merge

A merge by sample would take any packet, and would tax every packet of ours. So foreign packets are cut into ours in
front of the merge, behind one branch. Thread time for each copy of 8 channels, over 3 million packets, six runs:

| | For each copy |
|---|---|
| our own stream, before | 32 to 33 ns |
| our own stream, after | 31 to 33 ns |
| foreign, on our grid (one run) | 187 ns |
| foreign, 17 samples off it (one run) | 270 ns |

The simple recutter keeps each leg apart. But a packet of ours that straddles two of theirs then needs both from the
same leg. With 5% lost on each leg, in 100,000 packets, that would miss 966 (counted from the same losses, and not
built). One buffer for both legs missed 492. If the legs lose alternate packets the first plays nothing, and the second
everything. The price is that a leg gets the credit for a packet that it only finished.

## A sender with its own clock

| Option | |
|---|---|
| refuse it | Honest, and turns away both stock peers and every laptop. |
| resample it | No clicks, and never bit-exact. It belongs where a sound card is, and was not built here. |
| **fix an offset, and slip when it runs out** | Bit-exact between slips. Each slip is made to be a reported gap. |

An hour of a sender without jitter, on a bench:

| Sender | Latency 4 ms | Latency 100 ms |
|---|---|---|
| 20 ppm fast | 3 slips | 1 |
| 20 ppm slow | 35 | 2 |

A fast sender slips less because early packets can wait, so it is allowed 20 ms more. Left alone, its slip would only
have dropped samples as duplicates, with no gap in any counter. So a slip always leaves out one whole packet.

A sender that claims PTP is never slipped. If its timestamps are wrong it stays silent and `pending`, because playing
it anyway would put it out of step without a word.

## Where the description lives

A register of foreign streams in the controller would have been a third thing to keep on two disks and reconcile.
But a table already carries the description of each stream that it names. So the edit brings the description, the id is
its digest, and the controller only remembers what it has seen. An empty store, an empty disk and a change of leader
needed one line each. SAP only fills a list to choose from, since anyone can send it.

## Wrong guesses

- We took the PNGs of `--listen` for enough to compare pictures. They are 8-bit RGB, so the pixel groups are now saved too.
- A one-legged route raised "Blue is losing packets", with advice to look for a damaged cable. It no longer counts as loss.
- We expected the checker to excuse a leg that is later than the latency. It does not, rightly: the copy was owed.
- A test that took 34 s was GStreamer's first scan of its plugins.

## GStreamer and two legs

Now and then GStreamer said that it received no packets. We blamed the bridge, because it had joined a group that ffmpeg
had only just left: ten such hand-overs lost nothing. We blamed its unlinked second pad, and linked it: three tests
failed. The interface's counters then showed the packets arriving, and its own log showed one `udpsrc` stopping as
`not-linked`. Sixteen were started at once: 7 of the 12 with both legs played nothing, however their pads were linked,
and all 4 with one leg played. Hence `corvane stream sdp --leg`.

Of our 64 channels it played one run bit-exact, and in another lost packets 7 ms in. Its socket holds about 90, and
`sdpdemux` cannot be given more. That case is no longer a test.

**Both conclusions were wrong, and so were the next two.** Its sockets can be given more, as children of the element:
`udpsrc0::buffer-size`. Then 64 channels played in 8 runs of 8. And with our ordinary SDP, twelve at a time:

| Pipeline | Bit-exact from the first sample | Played nothing |
|---|---|---|
| one pad linked | 45 of 72 | 27 |
| both into a funnel, by name | 71 of 72; one broke 4 ms in | 0 |
| both into a funnel, as they come | 72 of 72 | 0 |

So we blamed a race to link the pads. But the test now also cut red, and it failed three times in six: the funnel had
often been playing one leg. We blamed a bridge port that opened late, waited for it, and failed again. The guest's UDP
counters then showed both legs read, and GStreamer's log showed one socket that never woke. Twenty lines of Python did
the same, with two sockets on one port, each in its own group:

| | Each socket got its own group |
|---|---|
| `SO_REUSEPORT`, which GStreamer sets | 2 of 6. In the rest, one socket got both and the other nothing |
| without it, as ours are | 6 of 6 |
| with it, and `net.ipv4.udp_early_demux=0` | 6 of 6 |

So it is the kernel (7.3 here), and the recipe has that setting. With it all three pipelines played 24 times in 24.
Another port for blue would also avoid it, and was not
tried: it would change every stream on the wire for one peer on some kernels.

## Judging a stream that nobody saw sent

The checker failed any run with a foreign route. Ignoring such routes would have hidden a wrong route on the same outputs.
So they go through the same ledger as ours, with every missing packet excused. That needs the stream's cadence, which
the show does not have, so the receiver writes it down before the route starts. The door names the stream by the same
digest as the controller, so the checker still works out for itself what should be playing.
