# What a node is given

These choices were made before there was any code to measure, so they rest on reasoning. The other files here give the
numbers that came later. None of the rejected options was built.

## The problem

One node's code has to run in virtual time, as one of 660 real processes, and on real interfaces. Whatever it is given
decides what can be tested exactly, and whether a stand-in can flatter it.

## The clock: a raw oscillator, and a line over it

| Option | Against it |
|---|---|
| One steered clock that also stamps frames, as a PTP card has | Every stamp contains the servo's own past corrections, so a chain of switches is a chain of feedback loops. linuxptp takes 35 to 39 s to settle through ten. Timers would also jump when the clock is first set. |
| **A free-running oscillator for stamps and timers, and show time as a straight line over it** | A real card's clock has to be left free-running, and converters have to follow a line kept in software. |

With raw stamps a link can be measured without steering anything, and a clock can pass its estimate down instead of its
behaviour. A step is then a line that does not continue the last, which the evidence shows with no help from the node.

## The network: two levels

A switch needs frames. A device on real interfaces gets datagrams from a kernel, which does its IGMP for it. One level for
both would have had the native world take frames apart and invent them again. So hosts are written against datagrams, and
in the modelled worlds `nodes::HostStack` turns those into frames.

Egress queues belong to the port and not to the switch's code. Devices need them too, a flood has to share them, and a
departure stamp is only honest if it is taken behind them.

## Playout: hand over on arrival

The usual receiver wakes just before each deadline and hands the next block over in order. On a host that takes a core
away for 10 ms about once a minute, that turns a stall into a gap however large the latency is, because the whole margin
is spent waiting in our own buffer. So the first good copy goes straight into the converter's ring, in any order, and
nothing has to wake at a deadline. The price is that a route can change only at a stamp that has not been handed over.

## Evidence: the converter checks the content

A digest of every block that was captured would come to 6 GB an hour at the festival, before any receiver's. A digest of
each second cannot be compared across a gap or a patch of single channels. So the converter stand-in holds its own copy
of each source, compares what it is handed, and records runs. A node's label says only where to look. That puts trust in
the converter, which is why `tests/blackbox/test_listen.py` checks the sound itself with no code of ours.

`evidence/` is a layer of its own so that the checker and the stand-ins share the records and nothing else.
