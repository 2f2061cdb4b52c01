# A last word that stays said

## The problem

A client could be told `superseded` by one controller and then `acknowledged` by another. The leader paused with a
receiver's proof in its socket, its successor never saw that proof and gave the edit up, and the old leader woke and
passed the proof on. The route swarm found it, and **the check was loosened instead of the controller being mended**, which
was wrong. Two more faults had the same root. An acknowledgement was logged up to 200 ms after it was given, so after a
crash the log could contradict it. And a refusal was kept only in memory, so after a restart a late copy of a refused
request could take effect.

## Options

| | |
|---|---|
| Say nothing once the lease may have run out | It rests on clocks, and a pause can fall between looking at the clock and speaking. Not built. |
| An empty commit before each answer, to show that it still leads | The same pause can fall after the commit, and the successor still knows nothing of the answer. Not built. |
| Save the answer first, only where the store is shared | It spares SQLite a sync, but leaves the other two faults, and makes two protocols to test. Not built. |
| **Save every answer first** | A third sync for each edit. A leader may then pause anywhere: what it says late is what its successor says too. |

What the third sync costs, in the sim with modelled disks of 1 to 5 ms (`plant_test --gtest_filter='*Patching*'`):

| | p50 | p99 | Worst | A scene of 400 |
|---|---|---|---|---|
| answer, then save | 8 to 9 ms | 12 to 22 ms | 31 ms | 241 ms |
| save, then answer | 11 ms | 22 ms | 35 ms | 244 ms |

The rig's figures are in `docs/routes.md` at `c984229`. A scene's receivers are still saved lazily, and only the last forces a commit.

## Refusals

A name that the show lacks is refused at once, since it always will be. What turns on the patch, the load or the time
is saved first, and reads as `pending` for those few milliseconds. Answering `unavailable` meanwhile was simpler, but
would give `curl` a 503 for an overloaded link. They are kept apart from the log, so that a client in a loop cannot push
out the memory that makes retries safe.

**What broke:** in 2 of 1,500 swarm seeds a recall was refused, its scene was then saved, and a retry got the remembered
refusal. The door recorded that as a new request, so the checker took it for a lost scene. The door now records it once.

## A scene behind a slow store

One night of the audit broke `ack`: receivers missed a scene's sample with no fault in sight (F16). The fault was one that
the checker could not see, a restart of etcd at that time. Its evidence is gone, and a rerun of that night held, so we made
the case by hand: with etcd cut off for 0.7 s, all three receivers of a scene switched late. The sample was chosen
*before* the commit, and any commit of over 200 ms, such as one during an election in etcd, used up the lead.

Telling the checker about etcd would have excused it, and that was needed anyway. But the crew was promised one sample.
So the sample is now only pencilled in until the tables may leave. If under 100 ms is left, it moves, and the tables are
saved again before any receiver sees them. After three such commits in a row the scene goes out as it is, or a store that
is always slow would let none through.

We first thought that a new leader could not do the same, since it does not know who was armed. But it can ask. It keeps the tables of an
overdue scene back until each receiver obeys it, so that no paused leader can arm one meanwhile, or for 150 ms if one is away. Those that
lack the cue get one new sample. If that is all of them, the scene has simply moved; otherwise they are named late, but are together.
Our first version also brought a later scene *forward* to its new sample, past three that the receiver was armed for. Seed 8100522 of the swarm found it.
To have late receivers round up to a common quarter of a second needs no asking, but splits them whenever their tables straddle one. Not built.

## A swap whose stream is slow to come

After 100 ms the old route was stopped whether or not the new stream had come: 599 packets lost with joins 700 ms late.

| | |
|---|---|
| Wait longer | A dead source then holds up every other edit of that receiver, and the gap only comes later. |
| Refuse, or undo, after a while | The source may be a box that is about to be plugged in, and pending requests are promised to complete. |
| **Keep the old route on just those outputs** | 0 packets lost. The receiver's other outputs go ahead, and the request says what it waits for. |

A scene does not wait, since its point is the sample. Nor is a route from an unconfirmed disk kept, since it may be stale.

## The first packet after a boot

A route on silent outputs begins with its first packet, and a wait of under 200 ms is not reported. To report all of it
would fill every cold start with gaps, because senders get show time over 100 ms apart. The checker gave this 450 ms. The
wait now ends on time and not at the next 40 ms sweep, and the checker gives 305.

**A wrong guess** was that a booting rack has nothing to protect, and so need not wait for its joins before it patches.
That made it 205 ms. But in one swarm seed of 4,700 a second table came 1 ms later, the route had to begin before its join
could bring it, and an owed packet was lost. It was taken out again.

## The reboot of 6.59 s

That was the figure's fault. The rack came back on an old disk while no controller ran, and played what the disk held
after 1.2 s. The figure went on counting until it played a route that only the absent controller knew. Such a route now
counts from when a controller can be reached: 6.51 s became 1.18 s in a small sim with the same events.

## The reboot of 6.62 s

The figure's fault again, twice over. The seed gave 6.51 s in the sim too, and none of 160 on club did. A wedge came back on an
old disk and played four channels after 1.25 s. When the controller returned, it learned that its third output had been repatched, so its fourth
became a route of its own. That output never missed a sample, but the figure timed the new route from the power-up. A remnant is no
longer timed, and the same evidence gives 1.25 s.

The test for that showed the second fault. The evidence dated only an output's very first packet exactly, and that of a later stream up to
4 s late, so 0.5 s read as 3.0. Each stream's first packet now has a line of its own.

## A thaw

A thawed process finds seconds of dead audio in its socket, and let its neighbours run after every 16 datagrams of it. On a
quiet core that took 4 ms, so the audit's 126 ms (F13) did not come back when we reran its night. Beside a neighbour that
works for 0.5 ms between yields, the first live packet was handed over after 52 ms. Reading on through dead frames, for
2 ms at a time, made that under 8 ms (one run each).
