# A store that an old leader cannot overwrite

## The problem

An acknowledgement promises that the change is synced, and a commit can be big: a scene rewrites the table of every
receiver, which at Stenholt is some 600 keys. With several controllers, one that was paused or cut off still believes
that it leads, and its last write may be anywhere between it and etcd.

## SQLite

300 commits of two 1.5 kB rows with `synchronous = FULL`, on a shared virtual disk:

| Journal | p50 / p99 / max |
|---|---|
| rollback | 1.1 / 2.1 / 3.2 ms |
| write-ahead log | 0.5 / 2.0 / 3.7 ms |

Either would do. The log won because cutting it short gives a real older database, which is what `disk = "older"` needs.

A corrupt file is set aside rather than refused. Refusing would stop all patching in mid-show for the sake of data that
the devices hold too. **A wrong guess:** the first test wrote noise at a fixed offset, and expected a complaint. None
came, most likely because that part of the page was unused. It now finds a table's record and damages that.

## How to lay it out in etcd

Tried against Debian's etcd 3.4, unconfigured:

| Layout | Result |
|---|---|
| a key for each record | 128 keys pass; 129 are "too many operations" |
| the same, in nested transactions | 600 keys of 2 kB pass; of 3 kB they are "too large" |
| **a log of transactions, in pieces of 256 kB** | 600 keys averaging 4 kB pass, and nothing bounds it |

Raising etcd's limits would fail on someone else's cluster, at the first big scene. The log is the one on a device's
disk, so a leader that falls between two pieces leaves a torn record that the same code ignores. The price is that
`etcdctl` shows nothing readable, and that the leader must compact it.

## The fence

Comparing the leader's lease in each write stops another's old writes, but not one's own: a request that timed out can
land after its successor. So every write compares one key and gives it a new value. Safety then rests on no clock, and
the lease only says when to take over.

The test holds the leader's write in a relay, freezes the leader, lets its successor patch the same output, and then
delivers the write. With the comparison taken out, that write erased the successor's three records and the test failed.

## Fail-over

The longest wait of any edit, through `corvane route add`, with three clients editing without pause and each fault
lasting 6 s (`tests/blackbox/test_failover.py`). etcd has its stock timers.

| The worst of 31 faults, then of 69 without `--pre-vote` | Kill | Pause | Cut |
|---|---|---|---|
| the leading controller | 2.5, 2.6 s | 3.3, 3.3 s | 3.2, 3.2 s |
| the standby | 0.1, 0.2 s | 0.9, 0.9 s | 0.1, 0.1 s |
| etcd's leader | 1.5, 1.6 s | 1.9, 2.1 s | 2.2, 3.0 s |
| an etcd follower | 0.1, 0.1 s | 0.1, 0.1 s | 0.1, **5.5 s** |

Each long run made about 7,500 edits. Every one was acknowledged, and none was lost or applied twice.

- **A leader cut from the plant but not from etcd** would keep its lease for ever. It now makes way after 2 s of hearing
  no device, if there is a standby.
- **etcd without `--pre-vote` missed the promise**, once in 69 faults: 5.47 s. The cut did no harm; its end did. The
  returning follower's terms deposed the leader, and the members' logs show four seconds without one. No client can
  mend that, so the rig's own members have the flag, the documents require it, and the test's cluster was given it.
- **Two of the three long runs failed on a gap**, of 8 and of 2 packets, on the route that nobody touched. The first
  kept no evidence, so the test now does. In the second the packets had come in time and were handed over up to 1.2 ms
  late; all four receivers woke within 2 ms of each other, and the idle watcher's worst stall was 84 ms. That points to
  the machine, which was heavily shared, and not to fail-over. But both came about two minutes in, and it is not proved.
- **Two more long runs, of 38 faults each, were laid beside the machine's [two-minute pause](rig-stalls.md).** The first
  failed once, 176 s in: 555 packets at the very instant of a pause, when 124 ms were needed, and a club in another
  process broke at the same instant. The counter of gaps only grows, so the 19 cases after it failed too. The second
  passed whole, and needed 89 ms. In neither did a fail-over cost a packet.
- **An edit once took 4.87 s**, with etcd's leader paused. The members' logs show two split votes before the third
  election. With its stock timers a third split would miss the 5 s, and no client can mend that.
- A frozen controller that is first in a command's list costs each command 0.8 s, until it wakes.
