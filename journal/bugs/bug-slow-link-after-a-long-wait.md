# After a long wait on slow links, an armed change that had switched still overwrote a later patch

**Seen.** A change was armed ten minutes ahead, and the controller's links turned slow meanwhile. A patch that came 20 ms after it had sounded was `superseded`. After an hour the window was 360 ms.

**Found by.** Reading, with [the first fix](bug-slow-link-lets-a-fired-cue-win.md).

**Cause.** The bound on show time gave way by 100 ppm from the directive that set it. An idle plant is sent none, and a slow answer did not renew the bound.

**Fix.** While anything is armed, one device is asked if none has answered for 5 s. Every answer renews the bound, with the lesser of its own time and what the old bound allows.

**Test.** `Words.AnEditComesAfterAnArmedChangeThatHasSwitchedThoughTheLinksTurnedSlowDuringItsLongWait`.

**Cost.** One directive and its answer every 5 s while a change is armed. On links that stay slow the bound runs ahead by 100 ppm, up to one journey, in which no request could reach the receiver.
