# A tag on each packet

**Problem.** [A forged packet that came first was played](bugs/bug-forged-copy-raised-no-alarm.md). Others' receivers and 0.1.0's must go on playing our packets, and ours those of 0.1.0.

## The MAC

Nanoseconds for one call, the best of nine runs of 5,000, on one core of a shared AMD EPYC, with Debian 12's libraries.

| | 156 bytes | 300 | 1,164 | 1,452 |
|---|---|---|---|---|
| **SipHash-2-4** (libsodium) | 57 | 100 | 362 | 449 |
| Poly1305, with SipHash over its result | 103 | 135 | 331 | 393 |
| AES-256-GMAC (libsodium) | 82 | 119 | 287 | 360 |
| AES-128-GMAC (OpenSSL) | 176 | 186 | 274 | 308 |
| ChaCha20-Poly1305 | 273 | 290 | 493 | 556 |
| keyed BLAKE2b | 592 | 786 | 2,109 | 2,500 |
| HMAC-SHA-512-256 | 1,160 | 1,345 | 2,691 | 3,072 |
| XXH3, which is no MAC | 12 | 25 | 74 | 86 |

GMAC is up to a third faster on large packets, but one repeated nonce gives its key away, and a sender that restarts may use its packet numbers again.
libsodium's also needs x86's AES instructions. SipHash needs neither, and wins on small packets.

In place (`micro_bench --benchmark_filter=^tag`, median of five), writing the headers and signing takes 138 ns for stereo and 470 ns for 64 channels. Checking both legs' copies takes 165 and 391 ns.
So a stream of 64 channels costs its receiver 0.3% of a core, and 1080p50 would cost about 9%. During a change of keys a sender signs up to three times. A plant without keys computes nothing.

## Where it goes

| Place | Against it |
|---|---|
| A header extension | PipeWire 0.3.65 cannot step over one. |
| SRTP's trailer | Others would take it for samples. |
| **Two CSRCs** | Nothing that we knew of, but see [GStreamer](breaking-the-switch.md#what-broke). 0.1.0 reads the first pairs as source tags and an odd count as fingerprints, so the pair goes between them. |

One CSRC's 32 bits would let a forger at line rate through a few times a day.

Admission at first reserved nothing for tags, since the usual 8 bytes lie within its allowance for longer headers. That was wrong. With a changed latency, a renumbering and three generations of keys,
a link that was full of stereo streams came to 104%, and one of mono in 125 µs packets to 114%. It now reserves all three tags.

## Who must have one

Every packet in a plant with keys. Two narrower rules lost.

| Rule | Why it lost |
|---|---|
| The controller says which senders run 0.1.0 | It cannot read their messages, and a plant may have no controller. |
| A receiver demands tags from a stream's first good one on | A forger was played while the sender was off. Keeping that on the disk would still leave each new route and each empty disk open. |

**Two runs look alike.** In one a sender of 0.1.0 sends. In the other the sender is off, and a forger sends the same bytes from its address. Silence is safe in both.
The cost is an order for the upgrade, senders first. The rule also deleted the 40 ms wait and the state that two lanes shared.

A packet with 1,440 bytes of audio has 20 to spare, and at first had no tags. But a packet tag proves more than a source tag, and the compact renumbering had four unused bytes.
Without those, one whole tag always fits, and two do unless the sender is renumbered or adrift. The oldest generation's is kept, since every box has it.
So only such a sender can lose sound to a retirement of keys, between its receiver's retiring them and its own. Tags of 32 bits would avoid that, but a forger could always choose them.

## An independent check (model-labelled)

It was made under the second rule above. Both bugs are mended.

| Claim | Verdict |
|---|---|
| The largest packets cannot have tags | **A bug**, `largest-packets-have-no-tags`. No two runs look alike here: the format says so beforehand, and a refusal is safe. It was left open because a refusal would stop shows that 0.1.0 plays, and its receivers could not read smaller packets. |
| A receiver that has had no good tag must play both | **A bug**, `no-tag-is-asked-of-a-silent-sender`. Silence is safe in both runs. They also look alike only to the receiver, which forgets a sender's tags whenever it leaves the group. The controller could tell it each sender's build. |
| Others play tagged packets | Holds. In network namespaces, PipeWire played them from each leg. A sender and a receiver of 0.1.0 each played bit for bit with this build, through a change and a retirement of keys. |

Tags have a cost that had not been stated. In the sim, the club's keys were retired without waiting while a sender had no control traffic. Its three arrays were silent for the 18 s until it had, where 0.1.0 played on.
That is a limit: such a sender is just like a stolen box, and silence is safe in both.
