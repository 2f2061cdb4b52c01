# Testing in real time on a machine that stops

The witness and its excuses are gone: [lockstep](lockstep.md) replaced them.

## The problem, and how we knew

The real-time tests failed in four runs of five on the Xeon virtual machine, each time in other tests, and mostly on packets
that needed 105 to 146 ms where the latency is 100. [rig-stalls.md](rig-stalls.md) had found that the machine pauses every
120 s. Two questions were left: whether we make such a pause worse, and whether a plant could be built to ride it out.

**What the pause is.** Twenty threads, a core each, logged every gap in their own running for 255 s on the idle machine.
Each of three pauses took all twenty cores at once. The time that a core lost, least to most:

| Thread | 46 ms pause | 65 ms pause | Two of 46 ms, 100 ms apart |
|---|---|---|---|
| sleeps, at real-time priority | 45 to 46 | 72 to 75 | 92 to 96 |
| the same, and touches 200 pages at each wake | 45 to 46 | 73 to 75 | 89 to 93 |
| spins | 40 to 45 | 31 to 67 | 22 to 82 |
| spins over 32 MiB of small pages | 23 to 40 | 54 to 70 | 12 to 67 |
| spins over 32 MiB of huge pages | 31 to 40 | 23 to 66 | 16 to 57 |

Our guess was that the host takes our pages away, so that huge ones would help. It was wrong: a thread that touches nothing
suffers most. The cores come back in slivers of a few milliseconds, as if the host had other work for all of them. Spinning
helps a little, costs every core, and still lost 62 ms in one piece. `host_stall_ms` reports the longest piece, which is why a
run could need 115 ms beside a stall of 33.

**What we add to it.** The whole club was stopped by signal, at a latency of 300 ms so that every packet was timed:

| Stopped for | Latency needed over sockets, ms | Over rings |
|---|---|---|
| 46 ms, twice, 100 ms apart | 55 | 55 |
| 70 ms | 80 | 117, as compilers started beside it |
| 9 ms in every 10, for 70 ms | 57 | 72 |

So, that one run apart, the club needs the pause plus 10 ms. A test that fails then says nothing about the product:
no software plays a packet on time on a machine that is not running. The test was wrong, in that it took the machine for granted.

## Options

| Option | Verdict |
|---|---|
| Raise the tests' latency | No. It is one of their limits, a plant that needs 150 ms would pass, and every fault would excuse more. |
| Run a failed test again, or skip it after a stall | No. Either would hide a rare fault of ours, and a skip drops all its other checks. |
| Start each test just after a pause | No. It fits one machine, and not all pauses keep to the period. |
| Stop rig time when the machine stops | No. The figures would then flatter us. |
| Hand the pause to `check --faults` as a freeze of every node | No. A freeze excuses a latency before it and 100 ms after, and restarts the timers of other promises. |
| **Keep the run and its verdict, and ask an outside witness about each missed packet** | Chosen. |

## What was chosen

Latency, scenarios, seeds and `corvane check` are as they were: such a run still says that `play` is broken, and
benchmarks count it so. Only the tests' reading of it has changed (host.py). A missed packet is laid
at the machine's door when **over half of the cores were each withheld for over 50 of the 100 ms before its deadline**.
Two more cases were added later: [a long crawl](#it-does-not-stop-it-crawls), and [a test's own stop that the machine lengthened](#the-other-tests).

- The witness is a program of its own. It outranks every node, and knows when the kernel
  ran an ordinary task instead. So our own load cannot pass for a stall, and one stalled core excuses nothing. Where that priority is refused, it leaves out the time that it was queued.
- Every missed deadline of the run must be explained, and every violation must be a plain gap. One wrong, repeated or
  unreported packet fails the test, as does any other promise.
- What was excused is printed at the end of the tests.
- test_host.py stops a plant with and without the witness, and demands a failure for the
  second. It also demands that five stops of 45 ms and two of 75 cost nothing, which the old tests tried only by luck.

## What a second reader found

The first version was **laxer** in two places, and the reader showed both on a running club.

- The old tests were wrong only for pauses of 85 ms or more. Between 51 and 85 they rightly demanded no gap, and the rule now
  excused a plant that was slow to catch up. A rule of 75 ms would not do: the witness undercounts a pause that comes in
  slivers, and Stenholt needs 25 to 35 ms of its own. So the stops of 75 ms above were added, on both kinds of cable.
- A running plant's counters date only the last gap, so one pause hid an earlier lateness of ours. Each test that reads them
  now also ends by judging the evidence, or is back as it was.

Hogs at every priority on every core, and 8 GiB of page churn, excused nothing. The failures at the top of this page had no
witness, so that pauses caused them is inferred, and one, of full-size Stenholt, was probably ours.

Stopping the whole suite for 120 ms every 11 s, witness and all, tried the rule on every test. It also found a real fault:
a command that was paused while it waited for the plant gave up, where it should have asked again.

## The witness was nearly blind

All of those trials stopped the plant by signal. The first real pauses that broke a run, five of them, were **not excused**.
The witness had left out all the time that the kernel counted as queueing, to be sure of not counting our load. Through one
pause a real-time sleeper on each core was 110 to 123 ms late, and the witness saw 13 to 51 ms of it. A second such sleeper,
alone at the next pause, had 10 to 71 of its 115 ms counted as queueing: the host often stops a core between the alarm and the
sleeper's turn. The kernel's `steal` time showed nothing at all, so that is no witness either. At top priority the sleeper now
counts all of its lateness, but for one case that a reader showed: the kernel lends a full core to ordinary tasks for 50 ms a
second, ahead of every priority, and that passed for a stall. So a second, ordinary sleeper notes when the core ran. An ordinary user's still sees only a part, and so these tests can fail for one on such a machine.

Full-size Stenholt was then started so as to meet a real pause. The middle core lost 96 ms in 100, the plant needed 132 ms and
missed 52,443 packets, `corvane check` said that `play` was broken, and the witness accounted for every one.

**The witness is a load too.** Its wakes then took about 2% of each core. A native sender of 64 channels in 125 µs packets spends 63 to 74%
of a core here, nearly all in the kernel's delivery to its listeners, and beside the witness it fell behind: three times in three, and none in four without.
The witness now wakes a quarter as often. That sender's small margin is still ours to widen.

## It does not stop: it crawls

A later `make test` failed twice over. JACK's tone clicked in a pause, for which it had no allowance. And the club needed 140 ms in one
that the witness did not account for. Its log was gone, so a failure now prints what it saw on each core.

Our first guess was that its sleepers had waited for their file through half of the pause. Stopping it in pieces did not show that: it saw 85 to 99%.
[Traces](rig-stalls.md#the-pause-is-a-spell-of-dear-timers) then showed that the pause is a spell in which every call on the host is dear.
A core suffers as often as it arms a timer. With a sleeper of 5 ms on each of some cores of the Xeon, through five spells:

| Beside it, at top priority | That sleeper's worst lateness, ms |
|---|---|
| nothing | 13, 22, 17, 27, 29 |
| a thread that wakes every 10 ms | 26, 37 |
| every 4 or 5 ms | 57, 77 |
| every 2 ms, as the first witness did | 32 |
| every millisecond, as the rig's own watcher does | 22, 87, 51 |
| every 200 µs after a stall | 88, 74, 76 |

So a plant's four busy cores can stand still while the 28 idle ones feel little, and "most cores" then fails. That is the likely cause
of the unexplained run, though nothing recorded it.

| A witness that | Saw | Verdict |
|---|---|---|
| wakes every 200 µs after a stall | nearly all of each spell, on every core | No. It saw so much because it caused it: clubs beside it needed 102, 104, 80 and 51 ms, and their twins 57, 31, 66 and 17. |
| times a call on the host after a late wake, and rests if that is dear | 17 to 87 ms of one spell, from core to core | No. It is gentle, but an idle core meets a dear call only now and then. |
| **the same, where a crawl that two cores find at once counts for all** | 79 ms or more before every deadline that four clubs missed | Chosen, and then narrowed. Nothing in the guest can make that instruction slow, so our load cannot pass for it. |

A reader found that **laxer**: it made excusable a spell of 75 ms that six clubs had just played through, and no test can imitate a crawl as
it can a stop. A second found the first narrowing too wide as well. A crawl now excuses a deadline only if it took over 75 ms of the 100 before,
which is more than the stops that must cost nothing; if most cores met it themselves in that time; and if it ended within about 300 ms. Of three spells that should leave one (its log was not kept), in which two clubs of three missed packets, and so did two of three that
[armed no timers](rig-stalls.md#staying-awake). A better plant than either may yet exist.

**So the full-size test can still fail in a spell**, and did in the first `make test` after this: Stenholt needed 173 ms, and its last
misses had only 61 to 65 ms of crawl before them. It is slow to catch up, and the test was left as it is.

## The other tests

| Test | A stop may cost | Must still hold |
|---|---|---|
| a native device's WAV | silence, at samples whose deadlines the witness accounts for | every other sample, in its place; 75 ms stops cost nothing |
| a peer's recording of our stream, or a guest's | the packets that our sender skipped as too late | the same. A place in the noise dates a skip to within a lap of one second |
| JACK's tone | the second around a stop that the witness saw, of 33 ms if the server tells of an xrun just then, or else of 76 | no click elsewhere, and the pitch within 10 ppm over all the rest. It [found a fault](stock-peers.md#after-an-xrun) |
| the guide | gaps in the night's report | nothing else is broken |
| test_host.py's own stops | a deadline for which they and the machine's together took over 85 ms | a real pause met one in our first trial |

Stopping the suite for 130 ms every few seconds tried each. A long pause can still fail the comparison of the peers' pictures, the first
two tests of `up`, a foreign stream that is first heard just after it, and the console's test of a single alarm, whose allowance was laxer and
was taken out again. Together they are open to it for about fifteen seconds of a run.

## `make test` with the witness

From a clean clone on the idle 32-core Xeon, with the build. Every run since [the witness](stopped-machine.md) is here, but for four that were ended in their first minutes to take in a change.

| Commit | Time | Verdict | Packets missed while the machine stood still |
|---|---|---|---|
| `e302db8` | 17:37 | passed | 1,239, on three machines |
| `e302db8` | 17:59 | **failed** two native tests of 64 channels, which an early witness slowed | none |
| `3085183` | 17:28 | passed | 967 in the club's bad night, and 17,127 at Stenholt |
| `3085183` | 16:53 | **failed** JACK's tone. The server's dummy card had an xrun of 44 ms, and the pitch read 68 ppm flat where 20 are expected. There was no click. [Since mended](stock-peers.md#after-an-xrun) | none |
| `3813130` | 18:11 | **failed** JACK's tone in a pause, and the club's bad night in one that the witness did not account for | not kept |
| `672add4` | 16:56 | **failed** at Stenholt, which needed 173 ms in a crawl that the witness accounted for only in part. **That is not mended** | 727 in the club's bad night |
| `52d2c77` | 16:50 | passed | 2,437 in four tests |
| `52d2c77` | 16:45 | passed | 51,384 in four, most of them at Stenholt |
| `52d2c77` | 17:06 | passed | 1,549 in one |
