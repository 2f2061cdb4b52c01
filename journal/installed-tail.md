# The tail of the installed festival

## The problem

Stenholt's installed nodes held a bad night at 30 ms in two runs of three, and at 15 ms in none. No run said why.
[The profile](where-the-time-goes.md) was built first. Runs marked *busy* were on a 32-core EPYC virtual machine that was also compiling, at loads of 50 to 400. They show shares and causes, and one run ranks two builds only loosely.

## The profile

| Option | |
|---|---|
| Sample stacks with `perf` | Says what is dear, and not who waited for whom. Its timers are dear in a virtual machine |
| Keep every context switch in a file | A million records a second |
| **Sum context switches as they come, for each core and 100 ms, and time each turn in the node's channel** | A switch needs no hook in the product, and a lane needs four calls |

It takes about 0.2 of a core in the launcher. What it adds to a context switch and to a turn was not measured.

## Causes, and what was done

| Seen | Change | By itself |
|---|---|---|
| Senders woke 1.3 ms late at p99, behind receivers, and every receiver pays that again | Senders go first, then desks, then listeners | p99 0.4 ms, in every run since. That run had the two lost changes below too |
| The first host core was always the fullest, by 10 to 20 points. Its desk sends packets of 125 µs, and so takes 8,000 turns a second | The plan counts a sender's turns | 70% beside a median of 49 before; 63 beside 60 after (*busy*) |
| In a slow start, control threads took 8 to 12 cores for many seconds. Each polled its disk, whose ordinary thread they starved | A disk wakes its control thread | no start has stayed in that state since, but for one beside other real-time work. Not measured apart |
| A controller takes a third of a core while idle, at a priority below 600 control threads | A big plant's controllers have a core | not measured apart |
| An ordinary thread in the kernel holds its core for up to 9 ms, since this kernel does not preempt. And where one waits on a full core, the kernel gives it 50 ms | None runs on a switch's core after its boot | not measured apart |
| A standby had one core, which might be full | It may run on any host's core but its first lane's. It seldom wakes [now](cheap-turns.md) | not measured apart |
| While one network carries the show, a switch's core is a single point of delay | The launcher moves a switch that has been still for 2.5 ms to its own core, for 40 ms | with each core taken for 25 ms, seven of nine switches were at most 6 ms late, and two were 18 and 25. Pinned, all must wait 25 |
| A message to all costs each switch's process 150 system calls in one turn, and its media waits | Eight wake-ups in a turn, and none later than 15 ms | **Four starts of four held at 10 ms, against one of four,** alternately on the quiet host. p99.99 was 5.7 to 6.0 ms, against 6.0 to 12.8 |

The mover first slept through each stay, and so could miss a second stall. An independent test saw that twice in 50 stalls, and it may have caused the 25 ms above. It now keeps looking, which has not been run at full size.
It cannot help a switch whose core the hypervisor stops in mid-turn. It is the laboratory's: a deployed switch is not pinned, so the kernel moves it.

## What lost

| Option | Result |
|---|---|
| Control threads on any core, so that a full core cannot starve them | At 10 ms the nodes took 19.6 cores against 15.3, and half had locked after 8.6 s against 2.0 (*busy*, one run each). In a storm they fill every core, and not only their own |
| [Rests that grow](../experiments/longer-rests/) while packets come early: 5 ms for 3, at 15 ms | A third fewer turns of receivers saved under a tenth of their time (*busy*). After a stall of 7 ms a packet then needed 17.9. Slack is worth more than that core |
| A standby that waits up to 1.9 ms for its first lane | With the longer rests, 3.8 cores of standbys became 3.6 (*busy*). Standbys that the switches wake take 0.3 |
| A cheaper boot | Its profile is flat. The largest parts are loading libraries, 11%, and Highway's measuring of a timer, 7%. Left |

**Wrong guess:** that a receiver costs only what its wake-ups cost. A longer rest leaves its memory colder, and it has as many packets.

## What stands in the way

[The last runs](where-the-time-goes.md#after) all broke, and none was repeated.

- **The host's spell.** The only gaps at 15 ms, and the longest at 10 ms, came about 120 s apart in two runs that followed one another. Several cores were busy for 16 to 42 ms together, with no long slice and no stolen time.
  That fits [the spell of dear timers](rig-stalls.md#the-pause-is-a-spell-of-dear-timers), which was not probed here. Both fell while red carried the show alone and 2 ms late, as did the bad night that broke at 30 ms. Packets needed 20 and 26 ms.
  Next, try a switch that stays awake once its sleeps overrun, and give red's core switch a core to itself: it shares one whenever the scenario kills it.
- **The first seconds.** From 1.4 s some host's core is 99% full for over a second, so a starved control thread can start its routes late. One start of five at 10 ms did, and the last lock came after 3.3 to 4.7 s.
- **p99.99.** With no fault it is 5.7 to 6.0 ms at 10 ms, start included. A delayed network adds 2 ms to that, so 5.5 needs rests of 1 ms and switches that take 0.5 ms at p99, where they take 1.4.
- **A core that is taken away** still cost gaps three times in about 250, while red was alone and late. In two a red switch was 8 ms late. The third is not traced.

## Two wrong answers

- **A starved console's clock was recorded as moving 403 µs.** The record was wrong. Once a lane has a million records waiting, the merger ceases to wait for control, and dates control's late records at the present.
  A reading that is dated 0.5 s late, a second after the last, is a slope of 0.5 ms in each. Stopping a desk's control thread for 3 s gave 530 µs. Such a reading is now left out, and the checker says that readings are missing.
- **A node that unplugged itself passed `play`.** Hanging up its ports lost 11 packets, and none counted as avoidable. A switch now records such a drop as a fault's only if the conductor has taken that carrier.
