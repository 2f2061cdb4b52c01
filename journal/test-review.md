# Review of the tests that replaced the wall-clock ones

An independent reader, who wrote none of them, compared the tests at `bb74769` with those at `6467a52`. A replacement must be as
strict, must be able to fail, and must not depend on the host. An old test may leave CI only when its replacement is accepted.
The reader did not run Stenholt, the `soak` tests, `make defects` or the whole of `make test`, and ran nothing as an ordinary user.
Seven groups were refused. [The second reading](#the-second-reading) and [the third](#the-third-reading) have what became of them.

## Verdicts

| Old test | Replacement | Verdict |
|---|---|---|
| `api`, `api_access`, `nmos`, `store`, `monitoring`, `up`, `pcap`, `listen`, the guide, edits by hand | the same bodies, in lockstep at 4 ms | Accepted. See 6 |
| `rig_processes` | the same | Accepted. Processes have 120 s, and not 5, to end after their launcher. One that is left behind stays for good |
| `failover` | the same | Accepted as strict. Its 5 s still depend on the host (7) |
| `console`, but for its two deadlines | the same | Accepted |
| the console's 2 s and 3.5 s, and its failover in 5 s | the same, in rig time | **Not accepted** (4) |
| the club's bad night, and every event | the same, with the probe and the counts | **Not accepted** (3). Their verdicts on the plant are stricter, at 4 ms |
| the changeover and clock wars (`soak`) | the same, and the changeover is now in `make test` | Accepted, but 3 and 4 apply |
| Stenholt | the same | **Not accepted** (10) |
| `host`: short stops of the rig | freezes in lockstep, and the cost of a backlog | Accepted |
| `host`: short stops of native devices; a stop of 150 ms | three paces; nothing | **Not accepted** (2) |
| `host`: the witness's own rules | none | Accepted, since the witness is gone |
| `native`, foreign routes, foreign streams, JACK, wall socket, mDNS, following ptp4l | fake clock, and content where it can be | Accepted. The native loop's instructions are not counted |
| `kernel` stamps, on one machine and on three | fake clock, and real stamps for false claims | Accepted |
| machines: one killed, and one paused | fake clock | **Not accepted** (5) |
| machines: other options, and the checks of evidence; the outside audit on machines (`soak`) | fake clock | Accepted |
| stock PTP: through our boundary clock | content only | **Not accepted** (9) |
| stock PTP: the three others with no twin | content only | Accepted for what they choose and read. Their 30 s are now 300 s |
| `plan --measure` | none | **Not accepted** (1) |
| each controller's machine killed; the outside audit of a running plant (both `soak`) | none | They stay on the wall clock. Neither was in CI |

The other changed limits are the same or tighter: the checker's handover and its 1 ms for an order, the takeover, the stock election,
the replayed leaves, 10 s of listening, and `headliner`. No excuse for a stall is left, and skips for want of cores apply only on the
wall clock. Every original is still run by `make realtime` or `make soak`, but for those of finding 2 and the witness's own.

## Defects that the reader planted

| Defect | New test | On the wall clock |
|---|---|---|
| A switch computes 10⁹ empty rounds when a carrier drops | every event and the budget both **pass** | fails |
| The controller sleeps 2.5 s in each second | the console's "within two seconds" **passes** | fails, while setting up |
| The gateway computes 10⁹ empty rounds once | the killed machine's twin **passes** | fails |
| After a stop, a sender drops its backlog on red | all three paces **pass** | the old check is gone |

Each ran once, on a loaded machine. The wall-clock runs were not repeated without the defect.

## Findings

None had been mended when the review ended. A mend needs a reader who did not write it.

1. **`plan --measure` has no test in `make test`.** No stall can fail its assertions, so it can simply lose its `realtime` mark.
2. **Two checks were lost, even from `make realtime`.** A guest recorded red through the native stops, and allowed no skip. And a stop
   of 150 ms had to break `play` and advise a higher latency. Both should return, and neither needs a punctual host.
3. **Computation at a fault is not seen.** Instructions are counted only in calm or after a freeze, and only for stereo audio. Count
   one more night, with a cut, a takeover, a route change, a reboot and pictures.
4. **A controller that blocks stops rig time,** so no deadline in rig time sees it, and the probe leaves controllers out. It should forbid their blocking calls.
5. **The gateway and the wall socket are neither probed nor counted,** and work takes no fake time. [test-pairs](test-pairs.md) says that such work is counted.
6. **Some waits last rig time but are limited in real time:** the test client's 15 s, `wait_ms` and `--wait`. A slow enough host fails them.
   This is a risk only: 59 tests of the API, NMOS, console and edits by hand passed on two cores of a loaded machine.
7. **The failover's 5 s are wall time,** and include acknowledgements that take rig time. The test passed on a loaded machine.
8. **Lockstep's count of datagrams can go wrong,** by reading the code. Junk from outside counts as read and never as sent, so the barrier then
   waits for too few. A node that is killed between a read and its count leaves its next life waiting, to be named as hung. The reader found
   no other race. Also, a scenario's kills and freezes now fall only between turns.
9. **A guest that upsets our election for a while would pass** the stock PTP test through our boundary clock. It has no twin, and `content` does
   not judge `election` or `status`. It should assert that no follower ever chose the guest, and that the leader never changed.
10. **No journal records that Stenholt held in lockstep.** By the figures in [lockstep](lockstep.md), its night takes 6 to 11 minutes on a loaded
    machine. On the wall clock it also caught a cost that grows with the plant, and the counts use two devices.

## The second reading

A second independent reader, who wrote neither the tests nor the mends, checked `20c9d2b` by reading and by planting defects. The machine's load
was 80 to 250. This reader also did not run Stenholt, the `soak` tests or the whole of `make test`, and planted the defects by hand.

| Group | Verdict |
|---|---|
| `plan --measure` | Accepted |
| `host`: short stops of native devices; a stop of 150 ms | Accepted |
| the club's bad night, and every event | Accepted, once 11 is mended. See 12 |
| stock PTP: through our boundary clock | Accepted |
| the console's 2 s and 3.5 s, and its failover in 5 s | **Not accepted** (4) |
| machines: one killed, and one paused | **Not accepted** (5) |
| Stenholt | **Not accepted** (10) |

### What became of each finding

1. Mended. The test runs in `make test` on the fake clock, with the same assertions.
2. Mended. Both checks are back, and pass.
3. Mended. A second night is counted, with a cut, a takeover, a route change, a boot and pictures.
4. **Mended in part.** A controller's blocking calls are forbidden. Its computation is not counted, and a wait for a mutex is allowed however long
   the holder keeps it. Either stops rig time, so the console's deadlines do not see it.
5. **Mended in part.** The gateway is probed and counted, and the wall socket is probed. But no machine is killed or paused in those nights, so
   computation or a sync when a peer is lost or returns would pass. This is by reading.
6. Mended for the test client and for `route` and `scene` commands, whose 10 s are now rig time. An answer over HTTP may now take 120 s, and not 15.
   Tests that give their own `--wait`, and the guide's commands, still wait in real time. Of 94 tests of the API, NMOS, the store and the changeover,
   93 passed, and one had not ended when the reader stopped the run after 220 s.
7. Declined, because etcd's deadlines are meant to be judged on the wall clock. The failover's 5 s still depend on the host.
8. Mended for junk that is read. The comment no longer says that a node may be killed at any instruction. This is by reading, and the test with junk passes.
9. Mended. No follower may ever name the guest, and both followers do log their grandmaster in the form that is searched for. The test does not assert
   that the leader never changed, but its show has only one grandmaster. No defect was planted for this.
10. **Mended in part.** [lockstep](lockstep.md#results) records that Stenholt held. But no test in `make test` sees a cost that grows with the plant,
    as [counting-work](counting-work.md) says, and the old test did. Counting one sender, switch and receiver in a show of 600 devices would do.

The sender's new burst is right by reading, and its unit test passes. The first burst after a single stop is still 8 ms. If a second stop comes
while the sender is catching up, its whole backlog may leave at once.

### Defects planted

| Defect | Result |
|---|---|
| The first reader's switch that computes | fails the counted night, as hung |
| The first reader's controller that sleeps | fails the probe |
| The first reader's gateway that computes | fails its budget: 2,148 million instructions, of 300 |
| The first reader's sender that drops its backlog on red | fails the test of a peer on one leg |
| `switch-computes-at-a-carrier-loss` | fails in two runs of two: once by its budget (636 million, of 80), and once as hung (13) |
| `controller-sleeps-once` | fails the probe. An earlier run failed for another reason (11) |
| `gateway-computes-once` | fails its budget: 449 million |
| `gateway-syncs` | fails the probe |
| The controller computes 4 × 10⁹ empty rounds in each second | the probe and the console's "within two seconds" both **pass** |
| The store's thread sleeps 2.5 s while it holds its mutex | the same two **pass** |
| The screen computes 15 million empty rounds before it is powered off | the counted night **passes** (12) |

The two gateway entries passed at first, on a build that had missed the edit. The table has the runs after a rebuild.

### New findings

11. **The mend for 4 made `test_no_turn_waits_for_the_disk_when_a_route_changes` depend on the host.** Its slow disk now slows the controller's store
    too, by 200 ms of real time for each sync, while rig time runs on. The first routes then come late, and `play` breaks at 1.314 s. That happened in one
    run of nine, and a faster host makes it likelier. With the delay tripled it failed in the same way, and passed when only media nodes were slowed.
    The reader accepts that mend: `is_media_node() &&` in the probe's `fdatasync`.
12. **A life that ends in a power-off is not counted,** since callgrind writes nothing when it is killed. The screen's pictures are counted only
    for the 1.5 s after its boot. A device that is there only to be rebooted would be better.
13. **A planted loop of 10⁸ rounds can outlast the 20 s after which a node counts as hung,** under callgrind on a loaded machine. The test then fails
    without the words that `make defects` looks for. A fifth as many rounds would still break the budget.

## The third reading

A third independent reader, who wrote neither the tests nor the mends, checked `bdc2ad4` by reading and by planting defects by hand.
This reader did not run Stenholt, the etcd store's test or the whole of `make test`.

| Group | Verdict |
|---|---|
| the console's 2 s and 3.5 s, and its failover in 5 s | Accepted. A controller's turns are counted, and no thread may sleep or sync while it holds a mutex that turns take. See 14 |
| machines: one killed, and one paused | Accepted. Both of the gateway's nights now kill a machine, restart it and pause it |
| Stenholt | Accepted by reading, once 15 is mended. A stage box, a switch and a screen are counted, and the night powers off none of them |
| the club's bad night, and every event | Accepted. The mend for 11 is the one that was asked for, and 13 is mended too |
| `Stores.EtcdHandsCommitsBeyondItsOwnLimits...` | Accepted by reading. See 16 |

| Defect | Result | Without it |
|---|---|---|
| `controller-computes-once` | fails its budget: 169 million instructions, of 80 | passes, at 19 million |
| `store-sleeps-with-its-mutex` | fails, with the words that `make defects` looks for | passes |
| The gateway computes 70 million empty rounds when it first loses a peer | fails its budget: 574 million, of 550 | passes, at 365 million |
| The gateway syncs when a lost peer returns | fails the probe | not run |

Each ran once.

14. The controller's counted night has no client of the API, so the questions that only a console asks are not counted. Under a mutex, only sleeps
    and syncs are caught, and not computation or a wait for a socket. Both are small, since a question only copies and those mutexes only pass messages.
15. **Stenholt's budgets hold if nothing was counted,** because the test loops over the counts. It should loop over the budgets, as the other counted
    nights do, whenever the probe is in use. The reader accepts that mend.
16. The old etcd test was wrong to assume that no commit times out. The new one has the same seed, sizes and final comparison, and also checks that
    an interrupted commit is whole or absent. A commit that never succeeds still fails it. One that needs a second try no longer does.
