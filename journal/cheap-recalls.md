# What a recall and a start cost

## The problem

The changeover on the installed Stenholt at 30 ms broke `ack` in three runs of four, and `keep` in one. Either might have been a wrong answer. The last devices of a cold start also began their routes late.

All times here are from **a busy host**, at a load of 15 to 160 on 32 cores, and each is one run. They show shares, and the counts are what can be compared.

## Neither was a wrong answer

| Promise | Run | What the racks' records showed |
|---|---|---|
| `ack`, 46 times | all of Stenholt, at `9bf917a0` | All were one recall, and the reply named each as late. The three that we read had been armed over 200 ms ahead, and [their control threads then got no turn](bugs/bug-busy-rack-misses-a-scenes-sample.md) |
| `keep`, 18 times | a third of Stenholt on eight cores, which is too few | The first five were at two racks, just after the scenario's power cut at 26 s. The one that we read was not attached for 5 s. It waited its second for a controller, played its disk's table marked unconfirmed, and so was 0.6 s late. The checker calls a late route `keep` once its rack has restarted |

The files of the run in which `keep` first broke were gone, so that this was its cause too is an inference.

With the changes below, a sixth of Stenholt played the changeover twice while half of every core was taken for 20 s, over three recalls. It had over a million gaps each time, and held `ack` and `keep`.

### A night that collapsed

On a host that withheld 413 s, a rack "had not begun" the routes of an acknowledged recall, and "ran a route that nobody asked for" from the instant of that acknowledgement. That run's files were not kept either.
We got the same two complaints by stopping one rack from outside, emptying the store, recalling a scene, and then restarting that rack with an empty disk.
Both copies of its share of the scene were then gone, so the recall had no part there. That is [a stated limit](../docs/reference/limits.md#when-no-copy-survives). The checker excuses it only where a known fault kept the two apart, and otherwise expects the store to catch up in 1 s.
The changeover empties the store at 43 s and gives racks old disks at 58 s, and in that night a request typically took 21 s. So this is the likely cause, and the checker was left as it is.

That night's `keep` was at three racks that had restarted and had no evidence for 8 s, with routes that began late. It fits [control that began before its lane](bugs/bug-control-began-before-its-lane.md), which that build still had.

## A recall

It raised the control threads from 1.5 cores to 9 for 400 ms, on cores that were then full. Temporary marks read each thread's processor time between the steps of a turn.
The steps themselves took about 1.3 ms of an amplifier's 3.1. The rest was turns in which nothing had happened: with cold caches each costs 70 to 100 µs.

What one recall adds for a device, on a sixth of Stenholt at 30 ms:

| | Amplifier: turns | ms | Syncs | Reports | Statuses | Desk: turns | ms |
|---|---|---|---|---|---|---|---|
| before | 23, 30 | 3.1, 3.1 | 3 | 4.3 | 2.3 | 38, 27 | 5.4, 4.8 |
| control looks only as often as a resting lane has news | 16, 20 | 2.5, 2.5 | 3 | 4.3 | 2.2 | 31, 15 | 5.2, 3.9 |
| and one save after the sample, and no status while it is armed | 18, 14 | 1.6, 1.9 | 2 | 3.3 | 0.7 | 28, 14 | 3.9, 3.7 |

Each pair is two recalls, and each single figure their mean. A sync costs the machine about 0.4 ms more, in the disk's thread.

| Cause | Change |
|---|---|
| Control looked each millisecond for a patch to take hold and for each proof, though the lane had news only every 8 ms | It looks at three quarters of the lane's rest. A plain edit still hurries the lane, and is looked at each millisecond |
| It looked every 2 ms for routes to retire, from when it handed the patch over, 60 ms before any could | Every 10 ms, from the patch's stamp |
| Arming a scene patches the same routes again, and each was proved anew though nothing waited for that | Only a proof that is awaited is hurried |
| The table was saved and reported as the scene fired, and again with its proof | The first waits for the second, for 40 ms at most. To the protocol that is a slow disk. A change for a given time is still saved at once |
| Each answer of the leader drew a status, to say why the change was pending | Not while it is only armed |

By callgrind, in the model of the control plane with 600 racks, a recall costs the controller about half a million instructions for each receiver, and the receiver about as many. Both profiles are flat, and so is that of a controller that starts on an empty store.
That start costs an amplifier 17 turns, one sync and 1.5 to 2 ms, over 0.7 s. An edit costs it two syncs in place of one if the host is too slow for the edit's 12 ms. Neither was changed.

| Not taken | Why |
|---|---|
| To hand a scene to the lanes as soon as it is armed | A patch cannot be taken back. A change of latency or an armed change that came in those 200 to 400 ms would be late |
| A patch that the lane makes by itself, and control can cancel | It is the only way to a scene that no stall of control can move. It needs control's side of a patch to be undone |
| To skip the patch that changes nothing | It saves about two turns, but a patch is also what ends a silence for want of a table |
| To wake a resting control thread for each message | An edit would gain 12 ms, and a recall would take eight more turns at each device |
| To join a scene's streams later | Old and new would overlap for less time, but the peak is the same |

## A start

An amplifier's boot took about 43 ms of processor: 15 to load the program, 13 to read the show, 3 to admit it and 5 to touch its memory.

| Cause | Change | By itself |
|---|---|---|
| Highway's library times the processor's counter as it loads, and we used only its choice of vectors | That choice is ours, and the library is not loaded | 5 to 6 ms of every start of the program |
| Reading the show took 61 million instructions, and finding the node's own name 6 | Paths reserve their room, keys are not searched twice, and a plain name is found at once | Not measured apart |
| **[Control began before the first lane](bugs/bug-control-began-before-its-lane.md)** | It waits for it | |

The program's 42 libraries cost 21 million instructions, and no one of them stands out.

A device that boots after the founding is sent its routes only once it has synced an empty table. One desk waited 770 ms between its session and its table, on a host that starved the disks' threads.
To report an empty table unsynced took four lines and passed the tests of the control plane. We took it out again: it bends the rule that a receiver reports only what it has synced, for one sync on a calm host.

### What stands in the way

Six starts on a quiet host, at 12 to 30 ms, had no avoidable gap. They were before control waited for its lane.

| | s, in the six |
|---|---|
| the last device took its first turn | 1.10 to 1.22 |
| all 600 sessions were granted, within 21 ms | 1.30 to 1.42 |
| the last had its settings | 1.41 to 1.57 |
| the last had its table | 1.59 to 1.64, and once 1.87 |

Routes are owed from about 1.9 s. A bad night at 20 ms on that host was 0.3 s slower, and 390 routes began some milliseconds late.
Sessions that come all at once point to the store's first sync, on the one disk where 600 devices have just made their files. On our busy host that sync took 0.46 s. It was not traced on the quiet one.

## Wrong guesses

- We expected a desk's recall to be the load. A desk costs twice an amplifier, and there are over twenty amplifiers to each.
- We expected `keep` to be about the older and empty disks of that scenario.
- Cold starts cannot be timed beside other work. The kernel shares ordinary time among sessions, so 600 booting processes together got four cores.

## Older tests

The nights 340009630 and 580000871 of the swarm now pass, and left the list. Control's turns moved, so that is chance, and their causes are not mended.

Of 110 fresh mixed nights, one had a late election, and 7730026 broke `play`: a muted output "was at -41.86 dB, unlike its table". Its rack took that gain, a new source and a higher gain in one turn, and the old source rightly played out at the lower.
The checker allows a level that lasted for no time only from when the old source stops, and here it was set a moment sooner. A second reading of the evidence agreed: both outputs lost a source in that turn, their gains were asked for in that order, and they rose 27 ms later. The checker was not changed, and the night is on the list.
