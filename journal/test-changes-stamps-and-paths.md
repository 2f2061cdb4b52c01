# Review of the changed tests of real stamps and of bad paths

By a reader who did not write the changes.

| Change | Verdict | Why, and what was run |
|---|---|---|
| The two tests of real stamps forgive `overdue` findings | Kept, and mended | Only limits in real time are forgiven, and the twins on the fake clock judge those. Bounds and locks between machines are now judged, and were not before. Eight more plants were each caught: a crash, a hole of 4 s, a route that never began, a packet played twice, a late unreported gap, clocks bent by 0.8 and 2 µs, and a step. The file passed three times of three on three cores beside three busy loops. Under random stops it failed in 2 runs of 18, in two ways: [mended](bugs/bug-stall-across-a-kill-fails-the-real-stamps-test.md). Lost: on noisy stamps, only `make realtime` and the sim judge marked neighbours. |
| `overdue` in the report | Kept | Read: it changes no verdict. Unmarked outputs that are apart are never `overdue`. |
| Failover, console and process tests | Kept | Read, not run. The assertions are the same. The 5 s are in the plant's time, and etcd's timers still keep the wall clock. |
| `AClockIsNotSet…` | Kept | It now asks for what its name says, over the whole delay. |
| Coarse clocks in the emulated card | Kept | Read. It only adds to the emulation. |
| The fake clock accepts a restless look after 20 | Kept | Each look must still find nobody busy, twice. The twins passed on the starved cores. |
| No lock is demanded under an even delay from the first second, or once an end warms | Kept | Read. No node can tell those nights from a delay one way. It only relaxes what a sound path is owed; `time` still broke on false locks in this review. It is wider than needed: any heat ends the demand, however slight. |
| Two nights state their longer cables, or accept them | Kept | Both rested on believing a round trip that the cable cannot have. The assertions are the same. |
