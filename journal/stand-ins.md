# The stand-ins

Each choice here could have made the plant look better or worse than it is. None needed a race between two builds; the
reasons are given instead, with the test that holds each in place.

**A corrupted frame has a bit set, never cleared.** Our frames have no CRC, and the Internet checksums stand in for it.
Dropping a corrupted frame in the cable would leave the parsers untested. Flipping any bit would let two faults on one
path cancel in the sum, about once in 32 pairs, and play a wrong sample that no real network would pass. Setting bits
cannot cancel: 5,000 frames corrupted once and again all fail to parse.

**A flood is blamed only for media of its own class or below.** Blaming it for everything would excuse a broken priority
queue. Under twice the line rate of junk in the lowest class, audio waits 12.3 µs at most, and gets no `harmed` record.

**A switch forwards as of a frame's arrival, not as of its own turn.** Otherwise the rig's tick would become a burst in
the modelled queue. After a freeze that would be a lie, so it reaches back 2 ms at most, and in the sim only to the
start of the window.

**Long delays wait at the sender.** A replay after 70 s would otherwise sit in the far end's inbox, in another process.
The cost is that a frame delayed by over 10 ms dies with its sender's power.

**Only the sim bounds a frozen node's inbox.** The first plan put the bound in the chassis. But after a stall the rig
reads its whole socket at once, and the bound would have turned that into loss that no fault had caused.

**Nothing lines up by accident.** Nodes power up over 200 ms, oscillators start at origins hours apart, floods are
uneven, and even a grandmaster's calendar is up to 5 ms out.

## What random nights found

`tests/blackbox/test_rough_nights.py` draws overlapping faults of every kind for the club at 3.5 ms. With six events
a night, 200 nights broke nothing. With fourteen, 3 of 400 lost one or two packets of a stream that no fault had touched
on that leg. All three had one cause: a switch woke from a freeze and sent on its backlog of dead audio, which held up
live audio on a 1 Gb/s port further down while the other leg was out. Switches now drop audio older than the latency.
Those three nights pass, and are in `make test`; so did the next 700.
