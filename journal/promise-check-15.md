# Promise check 15

Model-labelled. An independent record of clients and sound before release 0.2.0, with the switch, trunks and their wake grid, feeds, mutes beside long work, restores and lean exports used together.
[The list](../tests/audit/promise-list.md) gained N109 to N117, NL32 and NL33 for them. `corvane report` had not landed, and is not covered.

**The first pass found one wrong answer, about a delay, and one silence that the manual did not state.** It also met a known issue of feeds, and saw it mended.
**The second pass found a false acknowledgement that let the wrong file play.** That is mended.

## The first pass

The builds were `9ab0aff2` and `94b26816`, and the seeds 15001 to 15053, each run once. The host's load was 55 to 155 on 32 cores.
The latencies were chosen beforehand: 250 ms for the older nights, 400 ms for the trials and for the new night, `promises.together`. In that, a process that slept beside the nodes was never kept waiting for over 70 ms.

| Promise | Tried by | Result |
|---|---|---|
| Sound, time, routes, scenes, settings and edits of the show | 11 nights on installed nodes, on SQLite and etcd, with 3,944 requests and 218 faults | Held, within L3, L4, L7, L10, L14, L21 and L38. Locked clocks were within 76 ns |
| The same, by the black-box audit's judge | The hall's 50 installed nodes, at 100 ms | Held, with no avoidable gap in 3 million packets |
| The features together, on trunks (N47, N110, N111, N115 to N117) | 6 nights of 17 devices on four machines, with 12,086 patches, 1,784 mutes and unmutes, and 139 faults. Edits moved the wake interval among none, 2, 4 and 8 ms | Held, but for **the restore's mute** below. No output lost a sample to an edit or to another machine's fault. Outputs were within 16 µs |
| The features together, on six switches with a feed (N109, N112 to N117) | 7 nights, with 21,948 patches, 2,490 mutes and unmutes, and 108 faults | Held, but for **the second sender** below |
| A restore never plays the saved file at today's level, and lifts no later mute (N21, N22) | 134 restores in those nights | Held |
| An export is the show (N117) | 402 exports in those nights, each compared, edited and applied, and then given to controllers that restarted | Held |
| Lost stores, forks, spares, resets, and mutes beside edits of 1,500 racks | 14 trials of `promises.stores`, and a night of `promises.trunks` | Held |
| What `a2dd138d` stored opens whole (S4) | That build's disks, store and backup, written afresh, together and each alone: three trials on SQLite and one on etcd | Held |

Between faults, a mute was silent 14 ms after its client began on the switches, and 32 ms at worst. On trunks that was about 50 ms, and 115 ms at worst.
The second figure includes a new TLS connection from Python, and sometimes a try at the standby. So it neither shows nor breaks the promise of 100 ms.

To see that the new judge can fail, we gave it a false record, with mutes inverted and the faults left out. It then broke each check of mutes, restores, the feed and the steady outputs.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| An apply of an earlier export listed a new route as delayed by 480 samples, and was acknowledged. The route played at 336 | A delay in a file that equals the device's counts as none, so the output kept the crew's. We first blamed the lean export, but a file that names the delay does the same | The diff and the apply now list the delay that stays (`85e794ff`). That the file's delay is not set is **open**, with an expected failure |
| Four racks thawed after a freeze, and an output that no restore had to touch stayed silent for 1.9 s more, with no gap reported (`together trunks 15037`) | The leader had frozen with them. Its successor had not heard them, so its restore muted all their outputs | It is by design, and better than a wrong sound. The manual now says so, and it is the limit NL32 |
| A second sender played in a feed's place for 3 to 4 s, four times in two nights | The known issue: the first sender or the device had restarted | Mended by `7b8b3f9c`. It then held in seven such episodes, on an older and an empty disk too |

## Faults of the tools

- Four of the older nights raised D58. Their judge took a route with no `channels` for four channels from any first channel, and lean exports leave that key out. With the manual's default, the same records hold.
- The first two nights of `together` had three faults of their own. A WAV file was missing on the controllers' machines, so no apply changed that file on trunks. A restore that was superseded at its patch step was owed nothing. Routes patched by hand counted as a difference in an export.
- In two nights the feed's senders could not start for a while, because we had changed their script under them. That broke N112 once.

## Between the passes

| Run | Result |
|---|---|
| `make audit`'s command, on `9bd2d520` | All 35 nights held |
| `make promises`'s command, on the same | It exits 1. 27 nights of 28 held within the limits. In `sqlite-routes-1` the clocks said `holdover` for 53 ms, after a handover while two devices were off. That is L17, which this judge does not know. We left the judge as it is |
| Two nights of `together`, two older nights and four trials, on the same | Held |
| Narrow Stenholt's 666 installed processes at 100 ms, on `ec41f376` | **No verdict.** It took 18 cores of a host that was already full, the load rose to 395, and the launcher stopped answering. Evidence was missing, and `corvane check` broke `play`, `gaps` and `status` |
| `together switches 15071`, beside that run | Four racks lost 72 to 567 ms at one moment, and the two that we traced reported exactly that. Probably they were starved, though the probe saw no stall just then |

## The second pass

The builds were `b9b0deab` and `5b6c2b5a`, which differ only in the launcher's plan of cores. The seeds were 15101 to 15139, each run once, at a load of 55 to 215. The probe waited 80 ms at most.

| Tried by | Result |
|---|---|
| 13 nights on installed nodes, with 4,815 requests and 207 faults | Held, within L3 and L7. Locked clocks were within 79 ns |
| 8 nights of `together`, with 21,152 patches, 2,540 mutes and unmutes, 85 restores and 169 faults | Seven held. **`trunks 15102` played the wrong file for 256 ms** |
| 13 trials of restores, mutes, forks, spares, resets and the upgrade from `a2dd138d` | Held |
| The hall at 100 ms, twice | One held. In 15124 the audit's judge broke `play` at the cold start: no controller had confirmed the blank racks within 1 s. The one that we traced was silent until then, and reported it, as D32 asks. `corvane check` held |

In 15102 an apply gave a stream another file while its sender's machine was cut off, and was acknowledged. The crew then raised the gain. When the sender returned, two racks played the old file at the new level, until the controller reached it.

An apply did not count a sender's file as part of its sound, so it did not wait for that sender (D43). A restore and a change of `card_inputs` did wait. It repeated at will, on `a2dd138d` too.
The older nights could not find it, because a rehearsal refuses to change a `wav`.

`525db422` mends it, and `test_absent_sender.py` failed before that. On `280639b2` the same steps on installed nodes leave the apply `pending`, and name the sender.
On that build we also ran two nights of `together`, cut to 60 s for want of time, one older night and one trial of restores (15141 to 15144). All held within the limits.

## The manual's first page

Both packages were built, and `corvane` was unpacked over `/usr` in namespaces, with a modelled card as `hw:0`. The page's commands then ran as written, but for three. `apt install` was only simulated, `sudo` was left out, and `cp` stood in for `scp`.

Sound came 2.0 s after the start, and 20.0 ms late. It played with either cable pulled, and the console, `status`, `route list`, an apply and beginning afresh all worked.
At a load of 150, 1 to 3% of it was missing, with both cables as with one. The nodes reported that their cards had lost time.
The packages of `5b6c2b5a` lost up to 2% at a load of 115, and up to 1.4% at 47, where three stretches of seven were whole. So these runs cannot show that a pulled cable costs nothing: only `test_small_gig.py` does, on the fake clock.

- The page did not say that `scp` needs an SSH server on the amplifier. It now does.
- While the card was late with a few packets, `status` said that the stream's source "cannot be read" and that the stream "is not being sent". Both overstate it.

## Samples of earlier builds

| Build | Store and disks | Backup |
|---|---|---|
| `c984229` | `format-3`, on SQLite and etcd | It had no such command |
| `f7a7247f` | `format-4`, on SQLite. It had none on etcd, so we added one | `backup-1-as-written` |
| `a2dd138d` | It had only two small plants on SQLite. We added `before-0.2.0`, on SQLite and etcd | It had none. We added one |

All of them open whole.

## Not reached

- Full size, and any latency under 100 ms but the first page's.
- A feed and trunks in one plant: a machine's switch has no wall socket.
- A feed on a spare, a slip, a new buffer, a unicast feed, and the feeds' alarms.
- Loss and delay on a trunk, and a remote site. Ours were only cut, frozen and killed.
- The wake interval itself. We changed the latencies that decide it, and judged only the sound.
