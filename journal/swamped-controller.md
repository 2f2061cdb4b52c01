# A controller that its own plant swamps

## The problem

[On real machines](real-machines.md), ten sites never started. The controller's thread was full from its first second, and a debugger's stacks showed no single culprit.

`bench/crowd` then showed the same on one host. It plays the product's own clients for all 6,003 boxes, with no media, to a real controller on memory ports.
That host had a load of 70 to 570 on 32 cores, so its times are rough. Temporary timers in the controller gave the shares.

## The roofline

A calm box sends four messages a second, each on both legs: 48,000 datagrams a second at ten sites. One costs 12 to 20 µs on that host. On a quiet machine the calm controller takes 0.74 of a core, with its surveys.
So there is room for a quarter more, and for no repeats. Whatever grows with lateness keeps it late for good.

## Causes

| Cause | Seen | Change |
|---|---|---|
| A box reminded five times a second until it was answered, and a blank one has no answer until the copies are saved | 70,000 datagrams a second, of which 20,000 to 38,000 were read | A blank box reminds five times. That left 14,000 |
| Each blank box was sent an empty directive, again and again, and answered each | 24,000 a second out, ahead of the copies' pieces | None is sent. With the digest below, all had settings after 6 s, and not 12 |
| The survey for alarms ran 200 ms after the last, and took 90 ms | 25 to 32% of the thread | 150 µs between surveys for each node: 6 to 20% |
| The other leg's copy of a report was decoded and judged | 10 µs to judge a datagram | It is known by its digest: 5 µs |
| Each silent receiver went into a set, ten times a second | 8% | A vector: 2 to 3% |
| The ring held seconds of reports, and a copy goes one piece for each round trip | Boxes seemed out of reach | While the ring stays full, what is over 1 s old is passed over |
| A turn served one errand of any length, and read 512 datagrams | Beside a pending label, 2,000 a second were read | After a long errand, a controller that is behind reads for a turn for each 8 ms of it. Mutes pass |
| A pending reply, with its 5,600 receivers, was copied every 2 ms | 25% | It is shared |
| A rack with gaps reported every 200 ms, whatever the plant's size | 700 Mb/s into the controller, and 3 of 75 requests answered | Each Poll of a very large plant asks for 150 µs for each receiver |
| `deploy` counted the controller as an idle node | It shared 8 cores with 126 devices, and got 0.3 to 0.5 of one | It counts 0.0004 cores for each node. At ten sites it is alone |

The first, third and fifth went in together, and were enough for the plant to start. No other was timed alone.
On a quiet machine, a crowd now has its settings 5 s after the controller's start, and its tables after 12 s.

## What failed

- **Silencing every rack's reminders after a second,** in plants of any size. It worked, and the last run on real machines had it. But it moved the packets of small plants too, where reminders do good, and one saved night then showed a marked echo of 59 µs. That echo is not traced.
  The leader's Poll now sets the pace, and only in very large plants. This form has run only in `bench/crowd`.
- **Passing over reports at 300 ms.** A label left its keepers a little sooner, but every survey then cost reports, and zones seemed to have lost power.
- **A turn of reading for each millisecond of an errand,** up to 250. A turn then takes 10 to 40 ms, and the status stood still for 55 s on real machines.
- **Fewer reviews while an apply waits.** They take 25% of the thread. Two controllers side by side showed no gain, so it was taken out.

## What stands in the way

**A label takes over a minute at ten sites.** It is a version of the whole show. That goes to the keepers, then to the copies, then to every box, and to the keepers again with its outcome.
Each copy is some dozens of pieces, each piece waits for its answer, and the extra work puts the controller a second behind. Meanwhile reports are lost, and `status` is stale or blames zones.

The cures are a window of pieces, labels outside the versions, and above all fewer reports: a large plant's boxes could say in one message a second what now takes four.

## Later: a copy in one round trip

A copy now goes [in one chunk](bugs/bug-a-copy-of-the-show-took-dozens-of-round-trips.md), and a controller that is behind [blames no node](bugs/bug-a-swamped-controller-blamed-the-zones.md).
With `bench/crowd` and the controller on 8 shared cores, at a load of 70 to 100 on 32, one run of each:

| | Before | After |
|---|---|---|
| Two labels, until acknowledged | still pending after 47 s, both | 13.8 and 10.5 s |
| False `node-lost` alarms | one, for most of the run | none. Unknown, with `store behind` |

What is left is the work: each version is planned and queued for 5,600 receivers, and each of them answers.
