# Promise check 14

Model-labelled. An independent record of clients and sound, aimed at the [faster edits](edit-rate.md), [mutes past long work](mutes-past-long-work.md), packed lists, the standby that switches wake, and the refuge for a stalled switch.
**It found a wrong silence in the new mutes, which is mended, and an older false `superseded`, which is open.** The host's load was 100 to 380 on 32 cores. The builds were the faster edits just before that mend, `06c333d0`, and `7d86d059`.

## What was promised, and what held

| Promise | Tried by | Result |
|---|---|---|
| [The list](../tests/audit/promise-list.md): sound, time, routes, scenes, settings and edits of the show | 13 nights on installed nodes, on SQLite and etcd, with 5,049 requests and 231 faults | Held in 12, within L3, L4, L7, L14 and L21. **One had a false `superseded`.** Locked clocks were within 71 ns |
| A mute's answer is true of the sound, beside edits of the show (D140, D141) | `mutes_in_turn`: 40 mutes and unmutes beside 26 to 30 applies of 1,500 racks, with the controller killed four times | Held, before and after the mend |
| A retry acts once, and a refusal changes nothing (D26, D30) | `mutes_again`: 1,200 copies beside applies | **Broken**, and held after the mend |
| A packed list outlives the store | `mutes_of_thousands`: a mute for 1,503 racks, of which three ran, through an empty and an old store | Held. The retry reached the rack that had missed it, and undid no later unmute |
| What was stored still opens (S4) | The samples, with those of `a2dd138d`. The disks, store and backup of `0f344d77`, together and each alone | Held on etcd, and with the store lost. See below for SQLite |
| A stalled first lane costs no sample, while a switch is frozen, killed or replaced (D110) | `test_standby_alarms.py`, on the fake clock at 10, 15 and 30 ms | Held in all 15. With one lane, the three that we tried fail |
| The same in real time, with the new plan of cores | The club for 40 s, with about 55 switches frozen or killed on one network at a time, a rack frozen or killed, and about 450 first lanes stopped for 20 to 150 ms | No avoidable gap at 20 or 15 ms. **18 packets at 10 ms**, in four bursts of 2 ms |
| A switch whose core is taken is moved | The same at 20 ms, with a switch's core taken 50 times for 30 or 60 ms | **Two bursts, of 1,153 packets in all** |

Every gap in those runs was reported, and no sound was wrong.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| A copy of a mute that had been acknowledged and lifted left a rack silent, and its answer was `acknowledged`. An id that was used again was `refused`, and silenced another rack for a while | A mute that passed long work was stopped only by the rack's receipt. A rack that the pattern had since come to take in had none, and the leader answered from its log | No mute whose id is in the log goes ahead (`06c333d0`) |
| A restore was `superseded` at one rack, though all that it set was in force (D27). `corvane check` said so, and the outside judge did not | A receipt keeps which settings were set, and which outputs, but not which on which. The restore had muted one output and set the gain of all, so a later mute of another seemed to overtake it. `0f344d77` does the same | **Open**, with an expected failure. The pairs need a new stored field |
| One burst began 16 ms after the other network's switch was frozen | Probably the mover: it took the frozen switch for a stalled core, and then slept for 40 ms | It keeps looking (`43f6721c`). We have not run that |

A first mute that passes long work, and is then refused, still acts. The manual says so, and it is now the limit NL9.

Two more nights did not start: the day's shows lack the files of the mix `known`.

## What else was traced

| What was seen | Cause |
|---|---|
| Both runs of `upgrade_whole` on SQLite failed, by one output that was on its backup | It had failed over under the earlier build, before the upgrade. In the run that we traced, the desk had not captured three of its four WAV streams for up to 0.5 s, and the racks reported that. The new build kept the failover, and nothing else differed |
| The other burst with a core taken, and the bursts at 10 ms | Not traced. The host stalled for up to 25 ms and 8 ms in those runs, which could be enough |
| Three drafts of the mutes' trials failed | Their own faults: no ticket while racks were off, a stale ticket, and an apply that lacked `--remove-routes` |

## Not reached

- Full size, and the controller's own core, which only a big plant has.
- Edits at a latency short enough for lanes to be hurried, or at hundreds a second. The nights ran at 250 ms.
- A mute's 100 ms beside long work. Only its order and its outcome were judged.
- Packed lists in scenes, withdrawals and forks. A sweep of the swarm with every list packed would try those cheaply.
- Disks that `a2dd138d` wrote afresh. Only its samples were opened.
- Nodes that flood a switch, or write false alarms. Ours were only frozen, killed and stalled.
- Feeds, the crackle report, trunks, and whatever came after `7d86d059`.
