# A controller that had been cut off undid what its standby had acknowledged

**Seen.** The standby, on a store of its own, took over and was stopped before the cables were mended. The first controller then ran its older pending requests over the standby's, removed an absent rack's route without consent, acknowledged a recall without that rack, and took the standby's apply for a fork.

**Found by.** An independent test of two controllers. Seed 553000425 lost a polarity in a like way, as a fork ended.

**Cause.** A leader dropped its trust only when a new term began, and this one had never met its rival. At the end of a fork, its mirror of a receiver on the other side still counted as current.

**Fix.** When a receiver shows another leader's session, the entries that are older than its table are dropped, with those behind them but for mutes. Each receiver that fell silent during the cut counts as never heard.
The keepers vouch for a version only while most are in reach. The end of a fork puts the mirrors of absent receivers in doubt. A leader that is cut off refuses no scene as unknown.

**Cost.** Those requests end `unavailable`, even if they were for other outputs. So can those that a new store queued before it heard any device, if show time has gone back.
The first fix also dropped its later ones, as an independent test found: `ALostStore.KeepsANewPatch*`.

**Test.** `ALeaderThatMissedATakeover.*`, `ALeaderWithARival.Drops*` and `.RefusesNoScene*`, `EndedFork.KeepsTheMute*`.
