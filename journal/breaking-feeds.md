# Breaking feeds

Model-labelled: a test of [feeds from another clock](feeds-from-another-clock.md), by a tester who wrote none of it, on the build of `7d86d059`. All seven finds [have since been mended](binding-a-feed.md).

**Method.** The `Plant` of `tests/blackbox/guests.py`: installed nodes in namespaces, on the fake clock, at a latency of 100 ms. A script on the guest (10.1.0.99 and 10.2.0.99) is *the truck*.
It sends sines of 997 and 401 Hz, 40 ppm fast, in L24 packets of 1 ms, to 239.69.0.1:5004 and 239.69.1.1:5004. Each 5 ms of the amplifier's `--listen` file was classed as a known sine, silence or neither.
Unless a find says otherwise, it begins with this, where the SDP is `sdp_by_hand` of those groups, and the buffer comes out as 10 ms:

```
corvane stream add truck --from box --sdp truck.sdp
corvane route add truck amp:1
```

## Finds, worst first

1. **A second sender on a feed's group raises no alarm, and can become the sound.** Start another sender, of 601 and 701 Hz, from 10.x.0.98 to the same groups. After 12 s, `status` says PROTECTED, though [the design](../docs/design/media.md#one-sender) promises `duplicate` after 2.5 s.
   Each of these then put the other sender on the outputs, and it stayed when the truck was back:
   - Restart the truck at once, with a new SSRC: 2.5 s of silence, and then 601 Hz. `status` ended as PROTECTED, with both sending.
   - Kill and restart `box`: 601 Hz after the third restart of three, and PROTECTED.
   - Have the truck on red alone and the other on blue alone, and cut the truck for 8 s: 601 Hz, and only "comes whole on blue only".

   The takeover follows that design's rules. The missing alarm does not. With `a=source-filter` the other sender never played, and a cut of 1.5 s did not let it in.
2. **A feed that slips by more than its buffer drops out for half a second.** Have the truck pause for 12 ms and go on with unbroken timestamps, as after an overrun of its card.
   It plays on, and up to 1.1 s later is silent for 500 to 510 ms (two runs). A route with a backup source fails over until it is reverted. The manual says that a late packet plays if the latency has room, and it had 100 ms.
   A pause of 5 ms cost nothing, nor did 12 ms with a buffer of 40. One of 50 ms cost 540 ms, and one of 300 ms cost 1.7 s. `FeedTracker::shows_its_clock` ends the run, and the new one is timed in silence.
   A cut leg does the same: add the feed with blue down, bring blue up 15 ms behind red, and cut red. That cost 505 ms, though `status` had rightly said UNPROTECTED.
3. **Timestamps that go back by under 6 s silence the feed for that long, with a false cause.** Step the truck's timestamp back by 5 s: 5.4 s of silence, and "The feed of truck does not reach box. Check that its sender is on". Steps of 20 s back and 5 s on cost 0.5 s.
   A sender that counts from 0, and is restarted after 5 s with a *new* SSRC, is also silent for 5.4 s. The manual says 0.5 s. `is_replayed` is asked before the source is.
4. **A unicast port that was busy is not tried again.** Bind UDP port 6000 on `box` in another program. Add a feed with `c=IN IP4 10.1.0.5` and port 6000, and send to it. The alarm blames the sender, and only the box's log has "cannot use UDP port 6000".
   Four seconds after that program ended, the feed was still `absent`.
5. **A unicast SDP's address is not compared with its device's.** Add `--from box` an SDP with `c=IN IP4 10.1.0.6`, which is `amp`, and send there. The alarm says to check that the sender "sends to 10.1.0.6:5004", as it does.
   Then send other sound to 10.1.0.5:5004. That plays, and is listed as "resampled from 10.1.0.6:5004".
6. **An apply that changes `buffer`, or the show's `skew_window`, silences the feed for 0.43 to 0.49 s.** `skew_window` went from 2 to 8 ms, with no `buffer` given. The apply is acknowledged in under 40 ms, and its list of changes does not warn.
7. **The manual is wrong about a patch of an absent feed.** It says `acknowledged`. `route add` stays `pending` with "waiting for other to arrive on red and blue", and plays once the feed comes. The product's answer is the safer one.

## What held

| Tried | Heard |
|---|---|
| `box` killed and restarted, also with the controller dead | Sound 1.4 s after its start. The list said `unknown` meanwhile. |
| `box` frozen for 0.15 and 3 s | Gaps of 50 ms and 2.9 s |
| The controller restarted, the grandmaster killed, each leg cut in turn, the timestamp's wrap | No click |
| The truck frozen for 0.06, 0.5 and 3 s, and ffmpeg for 1 s | Gaps of 0, 0.4, 3.6 and 0.9 s |
| The truck or ffmpeg restarted | Gaps of about 0.6 s |
| The truck restarted at 44.1 kHz, or in mono | Silence, with `wrong-rate` or `wrong-format` |
| A whole plant's power-up with a backup source, twice each for the truck and ffmpeg | No lasting failover. A revert with no feed was `superseded`. |
| Latency from 100 to 200 and 40 ms | As the show's own stream beside it |
| Another SDP by apply; the feed removed, and added under its name with another SDP; a restore after each | Always the right feed, or silence |
| A rename; a move to another device | No click; a gap of 0.5 s |
| A spare, and then the old box back | One gap, and no click at the return |
| Two feeds and a direct route of one group on one device, removed one by one | The others played on |
| 34 SDPs: CRLF, CR, a BOM, UTF-16, Latin-1, indents, a NUL, quotes, ffmpeg's printed form, Dante's form, other rates and formats | Taken, with an export that compares as no change, or refused with a reason |

**A wrong start.** The first sender slept in `select`, which the fake clock does not follow. Its feeds took seconds to be timed, and those runs were dropped.

**Not reached:** the real clock, and so load; the hour; noise and distortion; two arrays; jitter and random loss; keys; SAP; the console; `deploy`; etcd and a second controller; a spare for a unicast feed; more than two channels of sound.

## A second reading of `9f67a0dd`

Each of its three changes is at least as strict as before.

| Allowance | Why |
|---|---|
| Sound with no table (`patch.cpp`) | Each forbidden span is the old one, or the whole span of which the old one was the end. |
| A founding while the crew waits (`running_versions.cpp`) | The excuse gains a condition, and loses none. |
| A setting that another try left out (`levels.cpp`) | A try now excuses only if it came no later than this one, or was taken between its acceptance and this one's close. Either way it came by the close, which was the old test. An *earlier* try that was refused still excuses, as before. |

The changed test keeps both of its old cases. The checker of `7d86d059`, which lacks the commit, misses all four newly planted faults, and passes the two old cases. The new checker was read, and not run.
