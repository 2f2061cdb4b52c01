# Breaking the report of breaks

An independent test of the report, before it was merged. The rig ran in lockstep, and each fault was set beside what the report said of it.
The finds went to its author with their tests. This page does not say which are mended, as none was tried again.

| Fault | What the report said |
|---|---|
| A rack is frozen for 100 or 300 ms | 58 ms were lost. A freeze of 2 s was right. |
| A dead rack or sender is replaced by a spare | The cause was the `command`, not the death. |
| `stream remove` within 5 s of the sender's start | The cause was the `sender`. |
| A dead rack is taken out of the show | "No breaks". |
| `swarm --mixed --breaks --replay 771003011` | One gap was missing. |
| A feed from another clock is absent | By reading only: it would be worded as a failure of the device that takes it in. |

In 50 mixed nights there were 2,387 gaps. One was missing and no cause was wrong. Of 537 breaks, 484 had their cause named.

**It held** for a mute across a restart, a cut while muted, a swap away from a dead sender, four faults with no controller, a restore, odd labels and bad options.

**Not tried:** installed nodes, takeovers, and a real feed from another clock.
