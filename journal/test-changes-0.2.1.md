# Tests and checker rules that changed with the first fixes of 0.2.1

Each verdict is by a model that did not write the change, and by reading, unless the row says that nobody checked.

| Change | Verdict |
|---|---|
| The tables' tests of removed streams, partial reverts and unmutes under a swap | As strict, or stricter. They had demanded the bugs |
| The checker excused any quieter level after a restart in mid-swap | Looser. It was narrowed again, with two planted faults |
| The checker's `end_of_lost_mute` no longer ends at a restart | Looser: it excuses only silence, but also for refused mutes. It ends again at an empty disk, which nobody checked |
| `MuteOrder` | Too lenient: all ages are exact, no rack restarts, and any `superseded` unmute is excused |
| The tests of a restore's mute step, and the case of a half-done restore | Their replacements are as strict |
| The checker's `is_born_again` | Looser: it excused any stream without card inputs. It has been narrowed since |
| The fuzzer of exports compares an export with an export | Weaker: it misses keys that both omit |
| The manual's sum for a feed's lost packet | The manual was wrong, and both builds give 3.0 ms |
| Two `ScatteredRoutes` tests want 35 gaps for 31 | They had pinned the unreported loss at a change of delay. One now counts what was played too. Nobody checked |
| The test of a failover that waits for a thaw now plants that failover | Nobody checked |
| The checker's excuse for an outcome that is unknown, in `ack.cpp` | Too wide. [Narrowed since](sharpening-the-checker.md) |
| `AStockMaster`, for Syncs that queue | Weaker than it need be |
| Two `DeployedKeys` tests | Slightly weaker: neither tests a crash |
| The test of a restore onto an empty plant follows the new steps | Nobody checked |
| The diff's test of a crew's delay: a written 0 now sets 0, and only a route that names none keeps it | It had pinned the bug of exports that lose a delay. Nobody checked |
| Nights 581000488 and 9300021 left the expected failures | The first passes by chance, and its cause is not mended. The second holds again, and nobody traced why |
| The test of a stream that claims PTP and is taken in as a feed waits for that feed to be timed | Looser: it had demanded that within the 3 s of `stream add`, which failed in 2 runs of 9 on a busy host, and in none of 8 on 0.2.0. [It was a regression](bugs/bug-feed-waited-on-a-ramp.md), and the test is strict again |
| Night 580000871 moved from the checker's false alarms to the expected failures | Nobody checked. See below |

## With the work on speed

| Change | Verdict |
|---|---|
| The field checker, at a sender's unclean end | Looser: "played but never sent" is not judged for the last 200 ms, even with one lane, or for 1,600 packets of an unknown format. [Narrowed since](sharpening-the-checker.md) |
| `send_less` removes a run of 100 packets or more | It no longer tests a short one |
| The test of a node that unplugs itself waits for new gaps | Stricter on counts. Its ten tries could hide one hang-up's unreported loss |
| Night 340009630 left the expected failures | It passes by chance, and its cause is not mended |
| Night 8800003 left them | Partly mended. What is left is a known issue with no test |
| Five cases of mended bugs left `tests/bugs` | They were replaced by unit or simulator tests only |
| The keeper's silence is planted, and not left to a disk's draw | As strict |
| The tests of TLS's remedies run again after "no answer in time" | Slightly looser: a return of that bug now and then would pass |
| On the real clock, native rehearsals may start a first route late, and behind ptp4l need only arrivals | Looser there. Their twins on the fake clock keep the old assertions |
| The checker's `names_delay` | The same for old evidence. It trusts the product's `pins_delay` |
| Every port of the switches' fixture can lag | Its stalls no longer cover a backlog that is read at once |
| The test of systemd's units expects nice -10 on a crowded machine, and real time on another | As strict. It follows a change of the product. A second device keeps the old assertion, and the policy is now asserted too |
| The tests of a failover count gaps from when their plant plays | They had failed once, on a rack's first wait for a slow etcd. Looser: any gap in the first second passed, and so did as many on a later route of that output. Now the start may have only that wait, and the stream must be the same. The checker judges its length. Whether it has grown is not traced |
| An older tokens file with no sign of its age became a stated limit | It cannot be told from a revocation. One variant of the finder's case still fails |

## With switches, trunks, pictures and the console

[Sharpening the checker](sharpening-the-checker.md) lists the rules that were narrowed.

| Change | Verdict |
|---|---|
| The checker excuses a route whose ways through the hubs are cut on both networks | Right, with one hole: a hub that left no evidence was off for ever. That is mended |
| `KeepTrueBoundsWhenAll…` proves its fault on the clocks, and not the outputs | As strict |
| `Trunk.FollowsACallerWhoseAddressChanges…` | Unchanged, but it holds for only 184 seeds of 300. A twin with no loss runs on 20 |
| `LongFile.ThatIsCutShortPlays…` is removed, and a foreign camera's test sends a picture first | Right. The first had pinned the bug. The product no longer shows a camera's first picture |
| 56 cases of mended bugs left `tests/bugs` | Most were replaced by unit, simulator or fake-clock tests, so their programs no longer run on the wall clock |
| The overlays' tests are deleted. That of leaving them starts from a stored index | Weaker: it runs no overlay. An independent test did the real upgrade once, and found that it needs a `declare-off` |
| A second controller on SQLite takes over, NMOS gets 500 with a network down, and a full mailbox's gains differ | Right. The first two had pinned their bugs |
| `TheTickOnTrunks` is deleted with its mode | It left a machine's tick unchecked, so a test was added |
| The test of a flood declares its eight streams | Narrower: groups that the show lacks have no limit of bytes |
| `Telemetry.ALongOutageIsOneIncident…` overflows over 1,000 outputs, since one output's gaps are now joined | Nobody checked |
| The console's tests ignore the host's stalls, but for that of "No contact" | Nobody checked |
| The checker keeps a sender's lack of time through a receiver's freeze, and has four new allowances, each with a planted fault | Nobody checked |
| The guide's last report may have gaps, though none that is avoidable | Looser. The guest desk reports its wait if the reader takes over a second to apply. The test failed for that on a loaded host. Nobody checked |
| Night 2100000504 left the expected failures | It passes by chance, and is not traced |

Night 2000031001 of `swarm --mixed` is `wrong`, and is an expected failure. A higher gain waits 45 ms for a source that a version of the show had replaced, as it should. The checker knows that wait only after a patch.

## Night 580000871

It held on 0.2.0, and now loses 51 packets, which it reports. A rack starts on an empty disk, and takes the show's newest version 0.3 s after hearing of it, behind eight cues and their commits. Until then its route has a stream's earlier identity.
That is the open bug of a starting rack that waits behind recalls, which moved timing now brings into this night. [It is mended](bugs/bug-version-waited-behind-a-proof.md). The false alarm that the night guarded against would be `wrong keep`, which its expected failure does not accept.
