# What the fixes cost

The larger costs. Each bug's page has its own, in full.

| Kind | Cost | For |
|---|---|---|
| Speed | Three of the club's bad nights in the sim, with their checks, take 16.8 s (16.6 to 17.5) at `40cf9a3`, and 12.3 s (11.8 to 13.1) at `1477d47`, before any of the fixes. That is 36% more, in five runs each on an idle machine. A native node alone has not been measured | [hardening](bugs/bug-no-hardening.md), [comparing copies](bugs/bug-forged-copy-raised-no-alarm.md), [earlier gap reports](bugs/bug-K16-last-110ms-unreported.md) and [a stricter checker](easings.md), not told apart |
| | An edit is acknowledged in 20 ms in the sim, from 11. It sounds as soon as before | [a receipt on the receiver's disk](bugs/bug-acknowledged-before-its-receipt.md) |
| | A table of 1 MB takes 0.1 s on 1G, and a scene's lead grows with it | [pacing](bugs/bug-R7-big-table-silences-its-receiver.md) |
| | While audio overfills both networks upwards, a plant of Stenholt's size acknowledges a change only at the next regular report, from 20 ms | [control traffic](bugs/bug-control-traffic-starved-a-trunk.md) |
| Time locked | About 60 m of cable that the show leaves out costs the lock, until it is stated or accepted | [small delays](bugs/bug-small-delays-hide-in-default-cables.md) |
| | A lasting delay on every path gives `holdover` after 25 s, until it is accepted | [a delay that changes direction](bugs/bug-T10-delay-changes-direction.md) |
| | A part that has only files, and cannot show that they are the plant's, says `holdover` | [an island with only a file](bugs/bug-island-with-only-a-file.md) |
| | A `declare-off` must be given again after the only grandmaster has been away | [old declarations](bugs/bug-T1-T21-old-declaration-comes-back.md) |
| | In a stock election, a part with no quorum does not lock | [two islands](bugs/bug-islands-behind-stock-switches.md) |
| | With 340 ns of `stamp_noise`, 67% of a night is locked, from 75% | [flicker](bugs/bug-lock-flickers-at-the-limit.md) |
| | Under a lasting even delay, locked clocks spread by up to 290 ns, from 130 | [opposite delays](bugs/bug-opposite-delays-pass-as-wander.md) |
| | In a stock election, a better grandmaster that was noisy at the election does not take the lead back | [noise](bugs/bug-noisy-grandmaster-takes-the-lead-back.md) |
| | In a stock election, the best dataset leads up to a second later | [handovers](bugs/bug-stock-handover-costs-the-lock.md) |
| | A lock may end sooner under a delay both ways, and return a few exchanges later after heat | [a false rate](bugs/bug-false-rate-outlasts-a-turning-delay.md) |
| Sound | A late output that cannot slew into place in 2 s skips the distance, and reports it | [echo](bugs/bug-T14-echo-for-minutes.md) |
| | A file that was never applied can silence a sender's routes until a controller is heard | [reused names](bugs/bug-reused-name-between-two-files.md) |
| | An overrun at a sound card's input silences whole packets, and fails the verdict | [a dead card](bugs/bug-dead-input-card-is-protected.md) |
| | A node's first sound comes about 125 ms later if its estimate is poor | [first sound](bugs/bug-first-sound-skips-the-agreement.md) |
| | Short packets may fill less of a link: stereo in 6 samples 73%, or 53% on real interfaces. A show that is fuller takes no apply until it is relieved | [headers](bugs/bug-longer-headers-overfilled-a-link.md) |
| | A patch is refused if its burst of pictures would overflow a buffer | [bursts](bugs/bug-burst-of-pictures-overflowed-a-buffer.md) |
| | A route that is wider than its sound card is `Failing`, though its first channels sound | [small cards](bugs/bug-output-that-the-card-lacks-was-protected.md) |
| Waits | An apply is `pending` until half of the nodes have saved it, unless the rest are said to be off | [applies that most nodes missed](bugs/bug-apply-that-most-nodes-missed.md) |
| | A refusal, and an overwritten request, are `pending` while their receiver is away | [refusals](bugs/bug-K9-refused-then-takes-effect.md) |
| | After a start, edits wait 150 ms for the nodes, and longer for those that they concern | [old names](bugs/bug-P7-old-file-name-patches-wrong-stream.md) |
| | The clocks' settings change only with the receivers off | [clock settings](bugs/bug-K13-M14-T7-clock-settings-silence-the-plant.md) |
| | After a lost store, a new stream on a link that an absent receiver could fill is `unavailable`, and lists that would be empty are 503 | [full trunks](bugs/bug-lost-store-overloads-a-trunk.md) |
| | One failing disk keeps every apply `pending` | [full disks](bugs/bug-apply-acknowledged-on-a-full-disk.md) |
| | `box replace` is answered only once the spare plays on both networks | [spares](bugs/bug-replacement-acknowledged-on-one-network.md) |
| | An NMOS activation for a receiver that is away gets 500 | [NMOS](bugs/bug-nmos-confirms-what-is-not-saved.md) |
| | The removal of a receiver that may be playing is `pending` until it is silent, or is said to be off | [removals](bugs/bug-removal-acknowledged-while-it-plays.md) |
| | The refusal of a reused id is 503 while one of its receivers is away | [reused ids](bugs/bug-reused-id-is-refused-too-soon.md) |
| | An apply that moves a node's place by a `box` line is `unavailable` for up to 3.2 s | [box lines](bugs/bug-ignored-box-line-undoes-a-replacement.md) |
| | A large NMOS salvo can no longer be cancelled from 2 ms for each entry before its time | [salvos](bugs/bug-nmos-big-salvo-splits.md) |
| | Where two first versions of a show meet and some nodes are off, settings wait up to 1.2 s more | [drafts](bugs/bug-draft-wins-by-reporting-first.md) |
| | On a store that has proved old, a removed receiver's requests are `pending` until its box is heard | [removals](bugs/bug-removal-on-an-old-store-changes-a-word.md) |
| | Other tables wait for a scene's | [slow trunks](bugs/bug-scene-waits-behind-a-slow-trunks-tables.md) |
| Refusals | A file that uses a rename a second time, or has lost the `was` lines of a swap of names, needs an `id` | [old exports](bugs/bug-old-export-renames-another-stream.md), [swapped names](bugs/bug-old-export-swaps-two-racks.md) |
| | An apply that removes the stream under a waiting swap needs consent | [swaps](bugs/bug-outgoing-route-has-one-copy.md) |
| | The console cannot undo a change from before an apply | [namesakes](bugs/bug-console-undo-patches-a-namesake.md) |
| | A rig cannot rehearse an upgrade to or from a build with other shared memory | [upgrades](bugs/bug-upgrade-rehearsal-aborts.md) |
| Formats | RTP packets carry contributing sources: with keys, and for 3 s after a sender first hears a controller, or while it hears none | [tags](bugs/bug-streams-without-tags.md), [fingerprints](bugs/bug-reused-name-between-two-files.md) |
| | PTP's TLVs have changed. A port that hears an older clock [speaks its layout](bugs/bug-rolling-upgrade-loses-time.md) | [venues](bugs/bug-T5-old-venue-accepts-a-bad-cable.md), [seats](bugs/bug-two-boxes-cast-one-vote.md) |
| | Devices join 224.0.0.200. Stock elections also use UDP port 5321 | [scenes](bugs/bug-K8-scene-splits-when-leader-dies.md), [votes](bugs/bug-islands-behind-stock-switches.md) |
| | Old stores, disks and key files open. Earlier builds cannot use new key files, a store with queued requests, or the etcd that `up` has started | [keys](bugs/bug-M20-two-shows-with-one-name.md), [etcd](bugs/bug-S11-open-etcd-gives-token-away.md) |
| | The leader compacts etcd's history | [its quota](bugs/bug-etcd-history-fills-its-quota.md) |
| | A busy receiver's table grows by up to 1 KiB, and its archive from 40 to 70 KiB | [receipts](bugs/bug-receipt-keeps-too-few-bits.md) |
| | A sender without show time adds up to 8 bytes to each packet | [late echo](bugs/bug-late-output-behind-a-delay.md) |
| | A stream may have the key `card_inputs`, which exports write | [card inputs](bugs/bug-card-inputs-after-a-restart.md) |
| | Streams come from a UDP port of 61000 or more, and not from 5004 | [late legs](bugs/bug-late-leg-was-refused.md) |
| | The API has the keys `offset`, `latency` and `sap`, which an older controller refuses | [relative times](bugs/bug-other-offset-passes-for-a-retry.md) |
| | Stored shows, ledgers, key updates, directives and reports have new fields, which earlier builds skip | [lost stores](bugs/bug-twice-lost-store-drops-an-apply.md), [keys](bugs/bug-recording-revives-a-retired-key.md) |
| | Ledgers, directives, handovers and disks have more fields, which earlier builds skip. A directive is 1 to 2 KiB longer until most nodes are heard | [swaps](bugs/bug-outgoing-route-has-one-copy.md), [lost stores](bugs/bug-unrelated-edit-drops-a-recovered-apply.md) |
| | A show file may have `earlier_names`, and an apply `if_removals`. An older build refuses both | [exports](bugs/bug-export-forgot-a-twice-renamed-box.md), [consent](bugs/bug-console-consent-covers-unlisted-routes.md) |
| | A handover's id has 27 random bits, from 47. A sender with a card adds up to 8 bytes to each packet until a controller answers | [take-overs](bugs/bug-older-take-over-undoes-a-later-one.md), [card inputs](bugs/bug-card-inputs-from-an-edited-file.md) |
