# Paths that stall

**The problem.** Faults from outside broke `play` at 200 ms in three runs of three, and never at the fault itself.
[machines.md](machines.md) has the runs that are named here.

## What the machines do without us

[The probe](../bench/machines/probe.cpp) has none of our code. It sends a datagram each millisecond, and watches every core.

| Machines | Sent to each other one | For | One path alone | All paths of one machine |
|---|---|---|---|---|
| 8 | 0.2 MB/s | 20 s | nothing over 30 ms | nothing |
| the same | 10 MB/s | 65 s | 780 and 1,000 ms, and six of 256 ms with about 85 lost | up to 135 ms |
| 8 others | 12 MB/s | 60 s | 116 ms | up to 166 ms; one had 31% of its time stolen |
| 80, in pairs | 40 MB/s | 30 s | 181 ms | |

The silences of 200 to 220 ms, and of about 800, are those of TCP that has lost a segment, and these tunnels run over TCP.
Load provokes them. No core was late meanwhile, so we dropped two guesses: first touches of memory, and our real-time
priority starving the tunnel. We did not test either further. A stall of one path can take both legs, since the same two machines often hold
a zone's red and blue switches, and its devices.

**The probe never saw a whole machine stall for 200 ms, so the test is not wrong**, and its latency stays.

## Options

| Option | |
|---|---|
| Repeat on the same path | What we had. The repeat waits behind what it repeats. |
| Send everything by two paths | Not built: the busiest machine already takes 115 MB/s, and has little to spare (below). |
| Compress the headers | Not built: about a sixth less traffic, by count, and no help in a stall. |
| **Fetch by way of a third machine, when the path is 20 ms behind** | Chosen. It costs a small datagram each 10 ms on an idle line, and nothing on a busy one. |

The receiver decides, since only it can see a stall. It pleads through each prompt machine in turn, and the sender
answers by the same way. The third machine passes the datagram on as it is.

## It took five attempts

| | Rule | Result |
|---|---|---|
| 1 | The sender goes on sending straight as well. | `play` held twice on 8 machines (runs 18, 19). On 80, two machines fell a second behind and stayed there (20): every piece came twice or more. |
| 2 | It keeps new pieces off the stalled path, and later asks get a fifth of the line's pace. | A machine capped below its load for 1 s, and then at 1.3 times it, recovered in 2.5 s (21). But one whose paths all slowed for 300 ms crawled (24). |
| 3 | No detour when most paths stall at once. | No machine stayed behind on 80, but two fell a second behind for a moment (26). **We guessed that this rule had denied them a detour**, and took it out: four machines then stayed behind (27). |
| 4 | The rule again. A line may waste 3% on second copies, and then takes no detour until it has saved up. A show with latency to spare sits out a tenth of it. | Two of three held (28 to 30). In the third one path was too narrow for 30 s, and going back to it again and again used up the 3%. |
| 5 | A path that stalls again at once is left to rest, for 0.5, 2 and then 8 s. | Two of three held on the same machines (33 to 35). 6,000 devices did not (38). |

A path that is only *full* looks like one that has stalled, and fetching what it holds fills the machine more. In the
model of `tests/worlds/fleet/tie_line_test.cpp`, attempt 3 recovered with 50% of bandwidth to spare, and run 27's did
not. Attempts 4 and 5 recover with 15%. That test was failing when run 27 began, and we should have waited for it.

## Sending round, instead of fetching

Attempt 5 had a trap. A line that had used up its 3% took *no* detour, so all its load went back to the path that could
not carry it. Run 38 shows that: paths a second behind that lost up to 17,000 datagrams, beside idle ones.

| | Rule | Result |
|---|---|---|
| 6 | While pleas come, the sender sends new pieces by their way, and only by it. That makes no copies, so it needs no ration, no rests and no rule about most paths. Only what was overtaken is asked for, after a wait. A go-between whose own round trip has grown is passed over. | Held where paths were late (39, 42 to 44). |
| 7 | A path that loses a tenth of the line's pace also rests, for 0.5 s at a time. Later asks may take 60% of the pace. | Chosen. |

**We had assumed that a narrow path is a late one.** One with a short queue is always prompt, and drops. Runs 45 to 47 are
one hard night on the same 8 machines, at 2 s: a pair capped at two fifths of its load for 30 s, one machine 400 ms late for 3 s,
and then capped at two thirds of its load for 2 s.

| Attempt | Avoidable gaps | Lost for good |
|---|---|---|
| 5 | 1,045,301 | 56,511 |
| 6 | 308,152 | 47,249 |
| 7 | 11,377 | 94 |

What is left begins with the 400 ms. Its pieces are asked for while still on their way, the line then asks only each third of the
latency, and a piece that was really lost gets too few tries. That is not mended.
