# The reviewers' own fixes, checked

An independent reader read each fix and played the same nights, mostly in the sim, on a build from before it and on one from after.
The aim was to find regressions on ordinary nights.

| Fix | Tried | Result |
|---|---|---|
| Quorums (f9028e4) | A show with one grandmaster; renamed voters with kept and empty disks, switched off, or on one network, behind boundary and transparent switches | **Broken, [mended](bugs/bug-only-voter-founds-a-second-time.md).** The rest held. The longest datagram was not measured |
| A sender proves its addresses (6831720) | Keys changed and retired amid edits, a spare, restarts with no controller, wide pictures and full packets that are renamed and renumbered; one native and one lockstep night | **Broken, open:** a keyed stream of 1,440-byte audio packets that is both renamed and renumbered has no room for tags, so a receiver that restarts stays silent. Taking untagged packets would let a guest in. The rest held |
| A scene's lead; the rival alarm (b0ba3d3) | `changeover` and `headliner` on the club | Held. Long tables and the alarm were only read |
| Old disks and names (d456b8a) | `changeover` on three shows; patches from a sender that is off | Held |
| A waiting `together` edit (13c8d39) | Such edits mixed with armed ones for 30 s | Held |
| Undescribed networks (bb069df) | Three kinds of switch, short and 2.5 km cables, a dead leader and `bad-night` | Held |
| Refused edits (9a8e32f, 07cfc35) | 13 ordinary applies, each with both rules for voters: listings, renames, additions, undoing a removal | Held: none was refused |
| `ptp_domain` (9089cd9) | A change between shows, on three plants | Held. The earlier build broke `slew` on all three |
| A flickering lock (5a89662) | Bad stamps, flaps and loss, with `stamp_noise` from 8 to 340 ns | Held: no verdict changed. From 200 ns up it costs time locked: at 340 ns, 75% became 67% |
| Signed Syncs, outcomes sent at once, the wall socket | Read; the first two ran in the keyed and edited nights above | Nothing seen |

With the one fix, 540 swarm nights passed, 160 of them fresh. So did the customer's cases; `soundcheck` ran with `--narrow`.

## The last fixes

Another independent reader tried these at 87f4dd6, in the sim. Mixed builds and real stock clocks were not tried.

| Fix | Tried | Result |
|---|---|---|
| A transparent switch passes on every answer | Duplicates, replays and jitter, four switches deep, in both elections | Held: no false lock. Replays after 1 s still break `status` in 11 seeds of 20, and did in 17. That is open |
| Leaving a relay | Jitter at the master, 12 seeds | Nothing broke. The nights were not shown to reach the limit of 5 s |
| A claim's flags | 120 swarm seeds | Held |
| Devices that do not vote | Six variants | Held. The earlier build fails four |
| The marks of a recall | 200 new recalls, also with a receiver off | Held. Its cost was seen: after a lost store, a retry waits while an unrelated receiver is off |
