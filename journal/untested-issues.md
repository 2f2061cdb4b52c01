# The issues that had no test

The known issues ended with a list that had only been seen or read, and some open rows of [the verdicts](verdicts.md) were in no list at all. Every verdict here is model-labelled.

## Mended

- [`node-lost` blamed the controller's cables](bugs/bug-another-show-blamed-the-controllers-cables.md).
- [`what-if` ignored etcd's quorum](bugs/bug-what-if-ignored-etcds-quorum.md).
- [A new member of etcd lost `ETCD_UNSUPPORTED_ARCH`](bugs/bug-new-etcd-member-lost-its-architecture.md).

## A fix failed

**`waiting-mute-acts-again`.** [The rack was made to supersede](../experiments/taken-back-mutes/supersede-at-the-rack.patch) a held mute that unmutes had wholly taken back. The case passed.
But with no leader, a rack knows only the order in which retries reach it. One that was away, and hears a mute and then an *earlier* unmute, gets the same messages.
The crew's last word, a mute, then ended `superseded` and the rack sounded. `Leaderless.AMuteOutlastsAnEarlierUnmuteWhoseRetryComesSecondToARackThatWasAway` shows that, so the fix was undone.
A safe one needs each try to state its request's age.

## Not reproduced

**An unmute took 3 s after an OSC desk's mute had also reached a controller that was cut off from etcd.** In the model, the two copies came up to 300 ms apart in either order, under one id and under two, and the unmute 1 ms to 5 s later.
It acted within 50 ms in 90 runs of 96. In the other six it came 1 ms after the second copy, and ended `superseded` under that mute. The rack has [ordered unmutes itself](bugs/bug-leaderless-mute-was-lifted.md) since the issue was written.
No real desk or etcd was used. `BesideAControllerWithNoStore.*` keeps one run.

**A listing lacked a route near an armed swap (KB43).** Three runs of `sqlite mixed 99011` gave no wrong listing. In the model, an apply removed the old or the new stream from 60 ms before the swap to 20 ms after.
In all 82 runs, a route that left the list was gone from the rack too. In four, the old stream went within milliseconds of the swap, which found nothing to swap and was `acknowledged`, where an earlier removal makes it `superseded`.
[The manual](../docs/design/routes.md#armed-changes) says that a cue acts on whatever its outputs then play. To let every fired cue keep its result made those four play the new stream, after the list had dropped the route.
That was undone: by reading, a rack that gets the version late would then sound beside silent neighbours.

## Reproduced, with no fix tried

Each is now in [the known issues](../docs/reference/known-issues.md), with an expected failure.

| Issue | Shown on | What a fix needs |
|---|---|---|
| WAV files out of step after a missed jump | Installed nodes, for a sender that was off, with no controller | Senders that tell each other their places |
| `switching-off-leaves-tomorrow-on-the-spare-desk` | The sim | A way to tell a controller that never runs from one that is late, for which a failover must last |
| A mute is lost with an old disk, or with every box's disk (KB16, KB3) | The sim | Neighbours that know a table's age; a first night that waits for a controller |
| An unheard standby's work is undone | The model. It passes without the jump | An order for two stores' edits other than show time |
| A successor forgets what was staged | Installed nodes | A copy outside the store |
| `narrow-nmos-cues-still-refuse-a-patch` | Installed nodes | Activations that are rebuilt from their cues, which are a successor's only copy |
| A half-joined JACK backup takes over | A receiver alone, given zeros on one side | A sender that tells an unjoined port from a quiet one |
| Routes under old names (KB44) | The model. Three runs of `etcd known 99015` did not show it | A mark for the names alone. The routes are in force |
| `full-disk-stops-every-backup` | The rig | A table that is confirmed with no saved session |
| A second restore ignores `--switched-off` | The rig | A version of the show that carries only that |
| A dead box's 1,000 edits | The model | Pending edits that merge |
| A forged release (KB61). It breaks D66 | The model | A release that only the leader can make, such as the preimage of a hash in each part. Older leaders send none |
| A forged foreign packet (KB66) | A receiver alone | A tag, which other makers' senders do not make |
| A guest leads a stock election, or fills a trunk (KB67) | The sim, with keys | A list of the clocks that may lead; switches that admit joins by rate |

## Not settled

- **A box's key sets the time (KB61).** The sim's intruder signed with an amplifier's key, on a device's cable and a grandmaster's, with the grandmasters on and off. The rack that was watched never followed it.
  That intruder is not a whole clock, so this disproves nothing, and [security.md](../docs/design/security.md#not-defended) stands.
- **Two builds in one plant.** Independent tests showed those issues, and they were not run again. The suite has no `f7a7247f`.
- **Native nodes at 100 ms.** The club played `changeover.toml` with seeds 1 to 3, while the host's load rose from 23 to 99 on 32 cores. The first night had 126 avoidable gaps, all reported, though no stall was over 63 ms.
  They lay within 32 ms, and began with packets that a sender never captured. It is not traced further. The others stalled for longer than the latency, and show nothing.
- **The deployed club's gaps** were not tried again.
- **KB9, KB10, KB21, KB22, KB31, KB41, KB51, KB52, KB54, KB55, KB65, KB69, KB76, KB78, KB82, KB91, KB102 and KB105 to KB107** were not run here, and got no new test.

## Limits, and no bugs

| Row | Why | Pinned by |
|---|---|---|
| KB87 | A packet of 0.1.0 looks like a forged one. It is now in [the limits](../docs/reference/limits.md) | `Tags.ASenderWithoutTagsIsSilentUntilItsUpgrade` |
| `recall-undoes-a-revert` | The manual says so | [Mended later](bugs/bug-recall-undid-a-partial-revert.md) |
| `replugged-controller-gives-no-backup` | Another leader may have patched the absent rack | `ALeaderThatMayHaveARival.DoubtsItsListsWhileItIsCutOff` |
| `accept-cable-signal-kills-a-program` | A library must leave its program's signals alone, and the advice says so | Nothing |
