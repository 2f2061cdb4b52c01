# What became of each bug

Model-labelled. KB numbers are the bugs that the project's records showed at `f7a7247f`. Named cases were found by independent tests of that build, and then of its fixes.
A mended bug's page names its test. [The known issues](../docs/reference/known-issues.md) describe those that are open.

| Bug | Verdict | Page, or what was tried |
|---|---|---|
| KB1 | mended | [fresh-nights](fresh-nights.md); `test_a_controller_on_an_old_store_…` |
| KB2 | mended | [forced-apply-rested-on-the-store](bugs/bug-forced-apply-rested-on-the-store.md) |
| KB3 | open in part | Mended unless every running box is blank, which has an expected failure: [empty-disk-sounds-a-muted-output](bugs/bug-empty-disk-sounds-a-muted-output.md), [blank-rack-boots-first](bugs/bug-blank-rack-boots-first.md) |
| KB4 | open in part | Mended unless the store is lost between the steps. A fix for that gave two new wrong outcomes: [half-done-restore-never-ended](bugs/bug-half-done-restore-never-ended.md), [changed-outcomes-traced](changed-outcomes-traced.md) |
| KB5 | not reproduced | Their tests of `c984229` pass unchanged: [no-copy-survives](no-copy-survives.md) |
| KB6 | open in part | An alarm if both copies are empty. Waiting for every keeper let one dead keeper block applies: [table-is-lost-without-a-word](bugs/bug-table-is-lost-without-a-word.md), [changed-outcomes-traced](changed-outcomes-traced.md) |
| KB7 | mended | [files-and-programs](files-and-programs.md) |
| KB8 | mended | [failover-is-forgotten-with-no-controller](bugs/bug-failover-is-forgotten-with-no-controller.md) |
| KB9 | open in part | Takes and the show log are mended: [take-is-lost-without-a-word](bugs/bug-take-is-lost-without-a-word.md), [show-log-is-not-synced](bugs/bug-show-log-is-not-synced.md) |
| KB10 | open in part | Mended on one store. The 200 while `pending` stays: [nmos-restart-forgets-what-clients-were-told](bugs/bug-nmos-restart-forgets-what-clients-were-told.md) |
| KB11 | mended | [heat-hides-a-turning-delay](bugs/bug-heat-hides-a-turning-delay.md) |
| KB12 | mended | [heat-hides-a-turning-delay](bugs/bug-heat-hides-a-turning-delay.md) |
| KB13 | open in part | A further fix was built. It kept a healthy second night from locking, and was not kept: [island-with-every-device-of-its-file](bugs/bug-island-with-every-device-of-its-file.md), [clock-nights](clock-nights.md) |
| KB14 | open in part | Two further fixes cost healthy plants their lock, and were not kept: [declaration-came-back-from-an-older-disk](bugs/bug-declaration-came-back-from-an-older-disk.md), [copy-voted-among-many-voters](bugs/bug-copy-voted-among-many-voters.md), [clock-nights](clock-nights.md) |
| KB15 | mended | [files-and-programs](files-and-programs.md) |
| KB16 | open in part | As KB3 for an empty disk. An old one has an expected failure: [receiver-limits](receiver-limits.md) |
| KB17 | mended | [files-and-programs](files-and-programs.md) |
| KB18 | mended | [apply-was-acknowledged-at-a-removed-rack](bugs/bug-apply-was-acknowledged-at-a-removed-rack.md), [starting-rack-sounded-a-swaps-old-route](bugs/bug-starting-rack-sounded-a-swaps-old-route.md) |
| KB19 | open | A mark gave false alarms, and was undone: [foreign-move-has-no-mark](bugs/bug-foreign-move-has-no-mark.md) |
| KB20 | open in part | Mended unless every device that knows has restarted: [missed-latency-echoes-for-ever](bugs/bug-missed-latency-echoes-for-ever.md) |
| KB21 | open | Argued again, and no fix was built: [look-alikes](look-alikes.md) |
| KB22 | open | A common course without a quorum did not help: [look-alikes](look-alikes.md) |
| KB23 | open | Two attempts. One fails, and the other costs most locks, so it is [not impossible](test-review-9.md): [look-alikes](look-alikes.md) |
| KB24 | mended | [fileless-boxes-voted-for-the-wrong-show](bugs/bug-fileless-boxes-voted-for-the-wrong-show.md) |
| KB25 | open in part | [command-with-an-id-sends-no-ticket](bugs/bug-command-with-an-id-sends-no-ticket.md), [late-scene-request-ran-at-a-new-rack](bugs/bug-late-scene-request-ran-at-a-new-rack.md), [no-copy-survives](no-copy-survives.md) |
| KB26 | open | A fix for its first half lost an edit that really came later. The second half had no attempt, and has no test: [changed-outcomes-traced](changed-outcomes-traced.md) |
| KB27 | mended | [unsaved-mute-lapses-or-sticks](bugs/bug-unsaved-mute-lapses-or-sticks.md) |
| KB28 | mended | [files-and-programs](files-and-programs.md) |
| KB29 | open in part | Two fixes for a part that is unread failed: [overwritten-wav-keeps-its-length](bugs/bug-overwritten-wav-keeps-its-length.md), [edit-of-a-wavs-unread-part-plays](bugs/bug-edit-of-a-wavs-unread-part-plays.md) |
| KB30 | mended | [stall-selects-a-recorders-backup](bugs/bug-stall-selects-a-recorders-backup.md) |
| KB31 | open | Stated limits. What was run broke no promise, and nothing was changed: [security-limits-tried](security-limits-tried.md) |
| KB32 | open | Each has an expected failure for part of it, and no fix was built: [receiver-limits](receiver-limits.md) |
| KB33 | not reproduced | Their tests of `c984229` pass unchanged: [no-copy-survives](no-copy-survives.md) |
| KB34 | mended | [retry-was-refused-at-a-removed-rack](bugs/bug-retry-was-refused-at-a-removed-rack.md) |
| KB35 | open in part | Mended for a retry's outcome, and where the keepers or another store have the first try: [retry-after-a-lost-store-changed-its-outcome](bugs/bug-retry-after-a-lost-store-changed-its-outcome.md), [two-stores-gave-one-retry-two-outcomes](bugs/bug-two-stores-gave-one-retry-two-outcomes.md) |
| KB36 | mended | [waits](waits.md) |
| KB37 | mended | [waits](waits.md) |
| KB38 | mended | [waits](waits.md) |
| KB39 | open in part | Mended for up to 10 devices of up to 16 routes: `test_last_gaps.py` |
| KB40 | open | Each has an expected failure for part of it, and no fix was built: [receiver-limits](receiver-limits.md) |
| KB41 | open | The stalls were not reproduced on five nodes. 600 were not run: [receiver-limits](receiver-limits.md) |
| KB42 | mended | [fresh-nights](fresh-nights.md); `power_up_test.cpp` |
| KB43 | mended | The early recall: [fresh-nights](fresh-nights.md). The other listing was not reproduced: [untested-issues](untested-issues.md) |
| KB44 | open in part | [lone-controller-listed-its-file](bugs/bug-lone-controller-listed-its-file.md). The routes under old names have an expected failure, and had no attempt: [untested-issues](untested-issues.md) |
| KB45 | mended | Two causes, and the old seeds pass: [bad-stamps-hid-heat-from-the-bound](bugs/bug-bad-stamps-hid-heat-from-the-bound.md), [first-exchange-after-a-gap-was-believed](bugs/bug-first-exchange-after-a-gap-was-believed.md) |
| KB46 | open in part | Mended unless the store is lost: [pending-was-told-before-it-was-stored](bugs/bug-pending-was-told-before-it-was-stored.md), [no-copy-survives](no-copy-survives.md) |
| KB47 | mended | [check-passed-four-bad-nights](bugs/bug-check-passed-four-bad-nights.md) |
| KB48 | open in part | [check-blamed-a-lock-on-a-kept-pulse](bugs/bug-check-blamed-a-lock-on-a-kept-pulse.md). Other false alarms are traced, and are expected failures: [wrong-sound-nights](wrong-sound-nights.md), [clock-nights](clock-nights.md) |
| KB49 | open in part | `wrong-time` is mended: `clock_alarms_test.cpp`. Eight returns of a machine gave no gap, but at a latency of 2 s |
| KB50 | mended | [wide-device-missed-a-clip](bugs/bug-wide-device-missed-a-clip.md) |
| KB51 | open in part | PTP one way is mended. Two ends cannot see the rest: [network-test-tried-ptp-one-way](bugs/bug-network-test-tried-ptp-one-way.md) |
| KB52 | open in part | Replies say what to do, and the waits remain: [forced-apply-rested-on-the-store](bugs/bug-forced-apply-rested-on-the-store.md), [lone-controller-listed-its-file](bugs/bug-lone-controller-listed-its-file.md) |
| KB53 | mended | [forced-apply-rested-on-the-store](bugs/bug-forced-apply-rested-on-the-store.md) |
| KB54 | open in part | An alarm with a remedy: [unheard-leaders-outbid-each-other](bugs/bug-unheard-leaders-outbid-each-other.md) |
| KB55 | open in part | Replies say what to do, and the waits remain: [forced-apply-rested-on-the-store](bugs/bug-forced-apply-rested-on-the-store.md), [lone-controller-listed-its-file](bugs/bug-lone-controller-listed-its-file.md) |
| KB56 | mended | [files-and-programs](files-and-programs.md) |
| KB57 | not reproduced | Its likely cause is mended: [status-gave-up-on-a-stalled-controller](bugs/bug-status-gave-up-on-a-stalled-controller.md) |
| KB58 | mended | [deploy-leaves-etcd-open](bugs/bug-deploy-leaves-etcd-open.md) |
| KB59 | mended | [a-node-with-no-key-obeyed-anybody](bugs/bug-a-node-with-no-key-obeyed-anybody.md) |
| KB60 | mended | [deploy-sends-tokens-in-the-clear](bugs/bug-deploy-sends-tokens-in-the-clear.md) |
| KB61 | open | No time. Reproduced in part, with expected failures. They do break promises: [untested-issues](untested-issues.md) |
| KB62 | mended | [a-forged-osc-packet-muted-the-show](bugs/bug-a-forged-osc-packet-muted-the-show.md) |
| KB63 | mended | [a-node-with-no-key-obeyed-anybody](bugs/bug-a-node-with-no-key-obeyed-anybody.md) |
| KB64 | mended | [tokens-could-be-guessed-and-not-revoked](bugs/bug-tokens-could-be-guessed-and-not-revoked.md) |
| KB65 | open in part | Mended for a retirement that the file records: [security-limits-tried](security-limits-tried.md) |
| KB66 | open | No time. Reproduced in part, with expected failures. They do break promises: [untested-issues](untested-issues.md) |
| KB67 | open | No time. Reproduced in part, with expected failures. They do break promises: [untested-issues](untested-issues.md) |
| KB68 | mended | [local-users-trusted-each-other](bugs/bug-local-users-trusted-each-other.md) |
| KB69 | open | No time. That it breaks no promise [is not shown](test-review-9.md): [security-limits-tried](security-limits-tried.md) |
| KB70 | open in part | Mended for versions that leave the rack alone: [label-kept-a-starting-rack-silent](bugs/bug-label-kept-a-starting-rack-silent.md) |
| KB71 | open in part | [fresh-nights](fresh-nights.md). The seeds that still fail are expected failures |
| KB72 | not reproduced | Its four seeds pass |
| KB73 | open in part | One cause: [packet-in-flight-cost-the-wait-of-675-ms](bugs/bug-packet-in-flight-cost-the-wait-of-675-ms.md) |
| KB74 | open | Each has an expected failure for part of it, and no fix was built: [receiver-limits](receiver-limits.md) |
| KB75 | no fix is possible | The safe answer is given: [look-alikes](look-alikes.md), [checked](test-review-7.md) |
| KB76 | open | The argument [holds in part](test-review-7.md): [look-alikes](look-alikes.md) |
| KB77 | no fix is possible | The safe answer is given: [look-alikes](look-alikes.md), [checked](test-review-7.md) |
| KB78 | open | Stated limits. What was run broke no promise, and nothing was changed: [security-limits-tried](security-limits-tried.md) |
| KB79 | no fix is possible | The safe answer is given: [look-alikes](look-alikes.md), [checked](test-review-7.md) |
| KB80 | not reproduced | With a controller in reach: [security-limits-tried](security-limits-tried.md) |
| KB81 | open in part | Mended behind transparent switches, for 64 clocks and one backup: [takeover-on-a-segment-cost-the-lock](bugs/bug-takeover-on-a-segment-cost-the-lock.md) |
| KB82 | open | Argued again, and no fix was built: [look-alikes](look-alikes.md) |
| KB83 | open | Each has an expected failure for part of it, and no fix was built: [receiver-limits](receiver-limits.md) |
| KB84 | not reproduced | A new node is refused. One that is in service starts, on purpose: `test_a_link_that_longer_headers_would_overfill_…` |
| KB85 | no fix is possible | The safe answer is given, though it might take less than 3.2 s: [receiver-limits](receiver-limits.md), [checked](test-review-7.md) |
| KB86 | open | Each has an expected failure for part of it, and no fix was built: [receiver-limits](receiver-limits.md) |
| KB87 | open | Not tried. The manual says that such devices must be upgraded together |
| KB88 | open in part | Mended but for an edit of the show: [a-restore-holds-up-a-mute](bugs/bug-a-restore-holds-up-a-mute.md) |
| KB89 | open | Each has an expected failure for part of it, and no fix was built: [receiver-limits](receiver-limits.md) |
| KB90 | open | Fewer Delay_Reqs lost the lock. The grid was not tried: [delay-reqs-and-the-cameras-grid](bugs/bug-delay-reqs-and-the-cameras-grid.md) |
| KB92 | not reproduced | All seven seeds pass |
| KB93 | mended | [alarm-test-lost-the-pages-poll](bugs/bug-alarm-test-lost-the-pages-poll.md) |
| KB94 | mended | [acknowledged-patch-is-pending-again](bugs/bug-acknowledged-patch-is-pending-again.md), and KB93. The third test is not in the suite |
| KB95 | mended | [saved-fixes](saved-fixes.md) |
| KB96 | mended | [saved-fixes](saved-fixes.md) |
| KB97 | mended | [no-reply-advised-box-replace](bugs/bug-no-reply-advised-box-replace.md) |
| KB98 | mended | [test-review-8](test-review-8.md) |
| KB99 | mended | [test-review-8](test-review-8.md) |
| KB100 | mended | [test-review-8](test-review-8.md) |
| KB101 | mended | [test-review-8](test-review-8.md) |
| KB102 | open in part | [test-review-8](test-review-8.md) |
| KB103 | mended | [test-review-8](test-review-8.md) |
| KB104 | mended | [test-review-8](test-review-8.md) |
| KB105 | open in part | [test-review-8](test-review-8.md) |
| KB106 | open in part | [test-review-8](test-review-8.md) |
| KB107 | open in part | [slow-syncs-broke-lockstep](bugs/bug-slow-syncs-broke-lockstep.md). `make realtime` was not run |
| KB108 | mended | [test-review-8](test-review-8.md) |
| KB109 to KB116 | open | They need speed work |
| KB91 | open | No time |
| `a-large-plants-backup-cannot-be-restored` | mended | [large-backup-was-refused](bugs/bug-large-backup-was-refused.md) |
| `a-viewers-exports-starve-an-apply` | mended | [exports-starve-an-apply](bugs/bug-exports-starve-an-apply.md) |
| `abandoned-changes-lock-out-the-mute` | mended | [abandoned-changes-lock-out-the-mute](bugs/bug-abandoned-changes-lock-out-the-mute.md) |
| `add-with-backup-covers-one-output` | mended | [add-with-backup-covers-one-output](bugs/bug-add-with-backup-covers-one-output.md) |
| `address-change-on-red-drops-blue` | mended | [address-change-on-red-drops-blue](bugs/bug-address-change-on-red-drops-blue.md) |
| `any-apply-spoils-an-armed-backup` | mended | [fresh-nights](fresh-nights.md) |
| `backup-is-refused-after-a-second-grandmaster` | mended | [good-backup-was-refused](bugs/bug-good-backup-was-refused.md) |
| `backup-lacks-an-absent-receivers-patch` | mended | [fresh-nights](fresh-nights.md) |
| `cancelled-nmos-activation-fires-after-failback` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `cue-is-37-s-late-under-a-utc-leader` | mended | [cue-is-37-s-late](bugs/bug-cue-is-37-s-late.md) |
| `deploy-gives-a-new-rack-the-old-racks-place` | mended | [deploy-reuses-a-boxs-name](bugs/bug-deploy-reuses-a-boxs-name.md) |
| `deposed-controller-answers-stale` | mended | [deposed-controller-answered-stale](bugs/bug-deposed-controller-answered-stale.md) |
| `duplex-card-with-later-playback-never-plays` | mended | [alsa-cards-that-never-played](bugs/bug-alsa-cards-that-never-played.md) |
| `float-wave64-plays-as-loud-noise` | mended | [misread-sound-files](bugs/bug-misread-sound-files.md) |
| `full-disk-drops-gaps-from-the-show-log` | mended | [full-disk-drops-gaps-from-the-show-log](bugs/bug-full-disk-drops-gaps-from-the-show-log.md) |
| `full-store-unmutes-a-blank-amplifier` | mended | [full-store-unmutes-a-blank-rack](bugs/bug-full-store-unmutes-a-blank-rack.md) |
| `gains-for-a-dead-box-loop-the-watchdog` | mended | [one-request-freezes-the-controller](bugs/bug-one-request-freezes-the-controller.md) |
| `gst-sink-closes-up-a-lost-buffer` | mended | [gstreamer-moves-sound](bugs/bug-gstreamer-moves-sound.md) |
| `gst-sink-ignores-ts-offset` | mended | [gstreamer-moves-sound](bugs/bug-gstreamer-moves-sound.md) |
| `gst-sink-stretches-a-narrow-camera` | mended | [gstreamer-moves-sound](bugs/bug-gstreamer-moves-sound.md) |
| `gst-source-goes-back-after-a-pause` | mended | [gstreamer-moves-sound](bugs/bug-gstreamer-moves-sound.md) |
| `half-done-sheet-looks-up-as-refused` | mended | [half-done-sheet-had-two-outcomes](bugs/bug-half-done-sheet-had-two-outcomes.md) |
| `inactive-leg-is-awaited` | mended | [inactive-leg-is-awaited](bugs/bug-inactive-leg-is-awaited.md) |
| `labels-beside-a-dead-box-stop-the-mute` | mended | [a-dead-box-stops-the-mute](bugs/bug-a-dead-box-stops-the-mute.md) |
| `library-keeps-the-old-show-time` | mended | [parts-keep-the-old-show-time](bugs/bug-parts-keep-the-old-show-time.md) |
| `missing-card-input-is-sent-as-silence` | mended | [missing-input-is-sent-as-silence](bugs/bug-missing-input-is-sent-as-silence.md) |
| `muted-output-pops-when-its-card-returns` | mended | [muted-output-pops](bugs/bug-muted-output-pops.md) |
| `new-device-delay-misses-live-routes` | mended | [new-device-delay-misses-live-routes](bugs/bug-new-device-delay-misses-live-routes.md) |
| `nmos-activation-is-lost-with-its-leader` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `old-pending-patch-undoes-a-later-one` | mended | [long-open-request-runs-twice](bugs/bug-long-open-request-runs-twice.md) |
| `old-scene-is-reported-after-failback` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `one-guests-request-freezes-the-controller` | mended | [one-request-freezes-the-controller](bugs/bug-one-request-freezes-the-controller.md) |
| `open-succeeds-for-a-device-that-cannot-start` | mended | [open-succeeds-without-a-device](bugs/bug-open-succeeds-without-a-device.md) |
| `osc-error-replies-loop-for-ever` | mended | [osc-replies](bugs/bug-osc-replies.md) |
| `osc-standby-answers-unavailable` | mended | [osc-replies](bugs/bug-osc-replies.md) |
| `playback-only-alsa-device-is-refused` | mended | [alsa-cards-that-never-played](bugs/bug-alsa-cards-that-never-played.md) |
| `program-loses-the-ends-of-its-sound` | mended | [program-loses-the-ends-of-its-sound](bugs/bug-program-loses-the-ends-of-its-sound.md) |
| `record-advises-an-option-that-it-lacks` | mended | [advice-named-a-missing-option](bugs/bug-advice-named-a-missing-option.md) |
| `recorder-keeps-the-old-show-time` | mended | [parts-keep-the-old-show-time](bugs/bug-parts-keep-the-old-show-time.md) |
| `removed-backup-source-spoils-every-backup` | mended | [removed-backup-source-spoiled-backups](bugs/bug-removed-backup-source-spoiled-backups.md) |
| `restore-from-another-folder-silences-wavs` | mended | [restore-pointed-wavs-at-the-old-folder](bugs/bug-restore-pointed-wavs-at-the-old-folder.md) |
| `restore-leaves-the-wrong-microphone` | mended | [restore-left-the-wrong-microphone](bugs/bug-restore-left-the-wrong-microphone.md) |
| `restore-loses-a-latin-1-scene` | mended | [restore-lost-a-latin-1-scene](bugs/bug-restore-lost-a-latin-1-scene.md) |
| `restore-on-blank-boxes-forgets-the-spare` | mended | [restore-forgot-the-spare](bugs/bug-restore-forgot-the-spare.md) |
| `restore-then-the-same-file-undoes-the-patch` | mended | [same-file-undid-a-restore](bugs/bug-same-file-undid-a-restore.md) |
| `second-lane-skips-what-a-recorder-could-play` | mended | [second-lane-skips-what-a-recorder-could-play](bugs/bug-second-lane-skips-what-a-recorder-could-play.md) |
| `second-osc-desk-on-one-machine-is-misnamed` | mended | [osc-replies](bugs/bug-osc-replies.md) |
| `sheet-drops-moved-channel-labels` | mended | [sheet-was-misread](bugs/bug-sheet-was-misread.md) |
| `sheet-loses-a-row-between-ditto-marks` | mended | [sheet-was-misread](bugs/bug-sheet-was-misread.md) |
| `sheet-reads-thousands-as-decimals` | mended | [sheet-was-misread](bugs/bug-sheet-was-misread.md) |
| `short-stall-overflows-a-recorders-ring` | mended | [short-stall-overflows-a-recorders-ring](bugs/bug-short-stall-overflows-a-recorders-ring.md) |
| `slow-etcd-never-commits` | mended | [slow-etcd-never-commits](bugs/bug-slow-etcd-never-commits.md) |
| `spare-under-a-laptop-wipes-the-kept-store` | mended | [spare-wipes-the-kept-store](bugs/bug-spare-wipes-the-kept-store.md) |
| `stalled-disk-drops-the-next-take` | mended | [take-is-lost-without-a-word](bugs/bug-take-is-lost-without-a-word.md) |
| `stopped-loop-resumes-from-the-top` | mended | [stopped-loop-resumes-from-the-top](bugs/bug-stopped-loop-resumes-from-the-top.md) |
| `swap-loses-a-programs-pictures` | mended | [swap-loses-a-programs-pictures](bugs/bug-swap-loses-a-programs-pictures.md) |
| `take-does-not-resume-after-a-blackout` | mended | [take-is-lost-without-a-word](bugs/bug-take-is-lost-without-a-word.md) |
| `take-omits-a-tone-that-is-sounding` | mended | [take-omits-a-tone](bugs/bug-take-omits-a-tone.md) |
| `tone-outlives-its-box` | mended | [tone-outlives-its-box](bugs/bug-tone-outlives-its-box.md) |
| `unsaved-mute-sticks-after-a-restart` | mended | [unsaved-mute-lapses-or-sticks](bugs/bug-unsaved-mute-lapses-or-sticks.md) |
| `upgrade-drops-every-video-route` | mended | [upgrade-drops-video-routes](bugs/bug-upgrade-drops-video-routes.md) |
| `upgrade-repatches-the-racks-other-show` | mended | [upgrade-repatches-another-show](bugs/bug-upgrade-repatches-another-show.md) |
| `wav-over-4-gib-falls-silent-early` | mended | [misread-sound-files](bugs/bug-misread-sound-files.md) |
| `what-if-forgets-the-route-behind-a-pending-patch` | mended | [what-if-forgets-an-outgoing-route](bugs/bug-what-if-forgets-an-outgoing-route.md) |
| `what-if-gives-a-controller-cables-of-its-own` | mended | [what-if-gives-a-controller-its-own-cables](bugs/bug-what-if-gives-a-controller-its-own-cables.md) |
| `wider-stream-undoes-the-crews-edits` | mended | [wider-stream-undoes-edits](bugs/bug-wider-stream-undoes-edits.md) |
| `withdrawn-recall-fires-after-many-edits` | mended | [long-open-request-runs-twice](bugs/bug-long-open-request-runs-twice.md) |
| `apply-after-a-keep-misses-an-absent-rack` | mended | [keep-overwrote-live-routes](bugs/bug-keep-overwrote-live-routes.md) |
| `apply-deletes-a-guest-streams-labels` | mended | [an-apply-undid-the-crews-labels](bugs/bug-an-apply-undid-the-crews-labels.md) |
| `apply-deletes-an-added-streams-labels` | mended | [an-apply-undid-the-crews-labels](bugs/bug-an-apply-undid-the-crews-labels.md) |
| `apply-ignores-if-version-0` | mended | [if-version-0-was-ignored](bugs/bug-if-version-0-was-ignored.md) |
| `apply-overwrites-an-older-racks-patch` | mended | [wider-stream-undoes-edits](bugs/bug-wider-stream-undoes-edits.md) |
| `confirmed-restore-is-refused-for-any-scene` | mended | [previewed-restore-was-always-stale](bugs/bug-previewed-restore-was-always-stale.md) |
| `constant-rate-mp3-falls-silent` | mended | [mp3s-stuttered-or-ended-early](bugs/bug-mp3s-stuttered-or-ended-early.md) |
| `dead-box-stops-recalls-sooner` | mended | [a-dead-box-stops-the-mute](bugs/bug-a-dead-box-stops-the-mute.md) |
| `deploy-again-destroys-the-changed-key` | mended | [deploy-again-destroys-a-changed-key](bugs/bug-deploy-again-destroys-a-changed-key.md) |
| `deploy-misses-a-rename-to-a-removed-name` | mended | [deploy-reuses-a-boxs-name](bugs/bug-deploy-reuses-a-boxs-name.md) |
| `deploy-over-an-older-folder-swaps-two-racks` | mended | [deploy-reuses-a-boxs-name](bugs/bug-deploy-reuses-a-boxs-name.md) |
| `export-to-a-full-disk-destroys-the-last` | mended | [export-destroyed-the-earlier-file](bugs/bug-export-destroyed-the-earlier-file.md) |
| `first-deploy-after-an-upgrade-misses-a-swap` | mended | [deploy-guesses-at-former-names](bugs/bug-deploy-guesses-at-former-names.md) |
| `gst-screen-is-silent-until-a-picture-comes` | mended | [gstreamer-moves-sound](bugs/bug-gstreamer-moves-sound.md) |
| `gst-seek-cuts-the-start-of-the-cue` | mended | [gstreamer-clips-a-cue](bugs/bug-gstreamer-clips-a-cue.md) |
| `idle-short-latency-rack-silences-a-late-program` | mended | [idle-rack-silences-a-late-program](bugs/bug-idle-rack-silences-a-late-program.md) |
| `inactive-leg-stops-every-backup` | mended | [inactive-leg-stopped-every-backup](bugs/bug-inactive-leg-stopped-every-backup.md) |
| `jump-silences-a-deck-that-just-restarted` | mended | [jump-silences-playing-files](bugs/bug-jump-silences-playing-files.md) |
| `keep-acknowledges-an-apply-that-it-ignores` | mended | [keep-overwrote-live-routes](bugs/bug-keep-overwrote-live-routes.md) |
| `longer-delay-loses-a-programs-pictures` | mended | [swap-loses-a-programs-pictures](bugs/bug-swap-loses-a-programs-pictures.md) |
| `narrow-nmos-cues-still-refuse-a-patch` | open in part | Mended, but not at a successor: [nmos-early-cues-refuse-a-patch](bugs/bug-nmos-early-cues-refuse-a-patch.md) |
| `narrower-backup-strips-a-whole-scene-route` | mended | [narrower-backup-strips-a-scene](bugs/bug-narrower-backup-strips-a-scene.md) |
| `new-delay-misses-a-sheets-silent-outputs` | mended | [new-device-delay-misses-live-routes](bugs/bug-new-device-delay-misses-live-routes.md) |
| `new-delay-misses-an-upgraded-racks-silent-outputs` | mended | [new-device-delay-misses-live-routes](bugs/bug-new-device-delay-misses-live-routes.md) |
| `new-delay-supersedes-a-pending-patch` | mended | [new-delay-supersedes-a-pending-patch](bugs/bug-new-delay-supersedes-a-pending-patch.md) |
| `nmos-early-cue-is-not-armed-again` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `nmos-early-cue-refuses-a-live-patch` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `nmos-names-the-dead-desk-after-a-failover` | mended | [nmos-and-backup-sources](bugs/bug-nmos-and-backup-sources.md) |
| `nmos-never-hears-a-sender-on-blue` | mended | [nmos-and-backup-sources](bugs/bug-nmos-and-backup-sources.md) |
| `nmos-off-and-on-drops-the-backup-source` | mended | [nmos-and-backup-sources](bugs/bug-nmos-and-backup-sources.md) |
| `nmos-reactivation-restarts-a-foreign-route` | mended | [nmos-and-backup-sources](bugs/bug-nmos-and-backup-sources.md) |
| `nmos-salvo-refuses-every-recall` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `old-backup-restores-the-wrong-wav` | mended | [old-backup-restored-a-namesake-wav](bugs/bug-old-backup-restored-a-namesake-wav.md) |
| `older-controller-misjudges-a-new-rack` | open | Made by patching by output. It needs racks to be upgraded before controllers |
| `osc-desk-is-taken-for-its-neighbour` | mended | [osc-replies](bugs/bug-osc-replies.md) |
| `pipewire-rate-change-leaves-the-pitch-wrong` | mended | [pipewire-rate-change](bugs/bug-pipewire-rate-change.md) |
| `playing-files-are-called-stopped-after-a-jump` | mended | [jump-silences-playing-files](bugs/bug-jump-silences-playing-files.md) |
| `quick-delays-use-up-a-programs-picture-rings` | mended | [swap-loses-a-programs-pictures](bugs/bug-swap-loses-a-programs-pictures.md) |
| `record-is-refused-after-a-device-is-put-back` | mended | [record-is-refused-after-a-device-is-put-back](bugs/bug-record-is-refused-after-a-device-is-put-back.md) |
| `removing-the-old-stream-undoes-an-armed-swap` | mended | [removed-stream-undoes-a-fired-swap](bugs/bug-removed-stream-undoes-a-fired-swap.md) |
| `repatched-sheet-overwrites-channel-labels` | mended | [sheet-was-misread](bugs/bug-sheet-was-misread.md) |
| `replaced-recorder-records-for-ever` | mended | [replaced-recorder-records-for-ever](bugs/bug-replaced-recorder-records-for-ever.md) |
| `replugged-card-stays-silent-under-jack` | mended | [replugged-card-under-jack](bugs/bug-replugged-card-under-jack.md) |
| `replugged-controller-gives-no-backup` | open | [Kept on purpose](costs-of-the-fixes.md). The console can now ask for an unconfirmed one |
| `reset-exports-the-file-and-not-the-show` | mended | [the-wrong-show-was-set-aside](bugs/bug-the-wrong-show-was-set-aside.md) |
| `reset-gives-a-spares-place-to-a-former-box` | mended | [a-reset-evicted-a-spare](bugs/bug-a-reset-evicted-a-spare.md) |
| `reset-gives-a-spares-place-to-the-dead-box` | mended | [a-reset-evicted-a-spare](bugs/bug-a-reset-evicted-a-spare.md) |
| `restarted-rack-sticks-to-the-standby` | mended | [restarted-rack-sticks-to-the-standby](bugs/bug-restarted-rack-sticks-to-the-standby.md) |
| `restore-cannot-undo-an-older-file` | mended | [good-backup-was-refused](bugs/bug-good-backup-was-refused.md) |
| `restore-jams-an-older-rack` | mended | [wider-stream-undoes-edits](bugs/bug-wider-stream-undoes-edits.md) |
| `restore-refuses-a-box-that-became-a-spare` | mended | [good-backup-was-refused](bugs/bug-good-backup-was-refused.md) |
| `restore-refuses-a-removed-streams-group` | mended | [good-backup-was-refused](bugs/bug-good-backup-was-refused.md) |
| `resumed-loop-splits-old-and-new-senders` | open | Made by the fix for stopped loops. It has only an upgrade step |
| `same-file-again-undoes-a-label` | mended | [an-apply-undid-the-crews-labels](bugs/bug-an-apply-undid-the-crews-labels.md) |
| `second-jack-card-mixes-another-feed-into-the-pa` | mended | [replugged-card-under-jack](bugs/bug-replugged-card-under-jack.md) |
| `sheet-is-acknowledged-without-its-row` | mended | [sheet-was-misread](bugs/bug-sheet-was-misread.md) |
| `sheet-unlocks-an-output` | mended | [sheet-was-misread](bugs/bug-sheet-was-misread.md) |
| `short-latency-elsewhere-chops-a-programs-sound` | mended | [program-loses-the-ends-of-its-sound](bugs/bug-program-loses-the-ends-of-its-sound.md) |
| `show-keep-drops-a-saved-mute` | mended | [keep-dropped-waiting-mutes](bugs/bug-keep-dropped-waiting-mutes.md) |
| `show-keep-exports-the-winning-side` | mended | [the-wrong-show-was-set-aside](bugs/bug-the-wrong-show-was-set-aside.md) |
| `show-keep-mutes-an-unmuted-rack` | mended | [keep-dropped-waiting-mutes](bugs/bug-keep-dropped-waiting-mutes.md) |
| `show-keep-overwrites-a-live-route` | mended | [keep-overwrote-live-routes](bugs/bug-keep-overwrote-live-routes.md) |
| `show-keep-unmutes-a-forked-rack` | mended | [keep-dropped-waiting-mutes](bugs/bug-keep-dropped-waiting-mutes.md) |
| `show-keep-unmutes-the-old-feed` | mended | [keep-dropped-waiting-mutes](bugs/bug-keep-dropped-waiting-mutes.md) |
| `status-names-a-scene-after-a-reset` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `swap-on-backup-silences-the-output` | mended | [swap-on-backup-silences](bugs/bug-swap-on-backup-silences.md) |
| `two-decks-that-ride-out-a-blackout-drift-apart` | mended | [parts-keep-the-old-show-time](bugs/bug-parts-keep-the-old-show-time.md) |
| `unchanged-sheet-plays-the-other-guest` | mended | [unchanged-sheet-swapped-a-foreign-stream](bugs/bug-unchanged-sheet-swapped-a-foreign-stream.md) |
| `unchanged-sheet-swaps-a-foreign-source` | mended | [unchanged-sheet-swapped-a-foreign-stream](bugs/bug-unchanged-sheet-swapped-a-foreign-stream.md) |
| `undo-of-a-recall-leaves-its-delays` | mended | [the-console-misled](bugs/bug-the-console-misled.md) |
| `upgrade-forgets-the-active-scene` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `waiting-gap-blinds-an-older-controller` | mended | [wait-blinds-an-older-controller](bugs/bug-wait-blinds-an-older-controller.md) |
| `mono-mp3-stutters` | mended | [mp3s-stuttered-or-ended-early](bugs/bug-mp3s-stuttered-or-ended-early.md) |
| `gst-playlist-clips-the-next-cue` | mended | [gstreamer-clips-a-cue](bugs/bug-gstreamer-clips-a-cue.md) |
| `jack-restart-rejoins-a-parted-output` | mended | [jack-misjudges-the-crews-patch](bugs/bug-jack-misjudges-the-crews-patch.md) |
| `jack-meter-makes-a-device-forget-its-card` | mended | [jack-misjudges-the-crews-patch](bugs/bug-jack-misjudges-the-crews-patch.md) |
| `jack-recorder-hides-an-unplugged-card` | mended | [jack-misjudges-the-crews-patch](bugs/bug-jack-misjudges-the-crews-patch.md) |
| `restore-sounds-a-muted-guest` | mended | [level-rises-over-a-lost-source](bugs/bug-level-rises-over-a-lost-source.md) |
| `swapped-boxes-sound-a-muted-output` | mended | [level-rises-over-a-lost-source](bugs/bug-level-rises-over-a-lost-source.md) |
| `tone-is-acknowledged-under-a-held-mute` | mended | [silent-tone-is-acknowledged](bugs/bug-silent-tone-is-acknowledged.md) |
| `full-disk-stops-every-backup` | open in part | Only its message is mended: [full-disks-held-up-files](bugs/bug-full-disks-held-up-files.md) |
| `backup-to-stdout-is-spoiled` | mended | [backup-to-stdout-was-spoiled](bugs/bug-backup-to-stdout-was-spoiled.md) |
| `own-file-swaps-racks-after-a-restore` | mended | [restore-forgot-used-renames](bugs/bug-restore-forgot-used-renames.md) |
| `senders-spare-is-acknowledged-in-silence` | mended | [senders-spare-had-another-address](bugs/bug-senders-spare-had-another-address.md) |
| `restore-is-acknowledged-while-a-removed-rack-plays` | mended | [restore-ended-before-its-removal](bugs/bug-restore-ended-before-its-removal.md) |
| `firefox-refuses-the-plants-certificate` | mended | [firefox-refused-the-plants-certificate](bugs/bug-firefox-refused-the-plants-certificate.md) |
| `the-refusals-remedy-breaks-failover` | mended | [added-certificates-broke-failover](bugs/bug-added-certificates-broke-failover.md) |
| `upgrade-by-the-manual-locks-the-crew-out` | mended | [upgraded-command-hid-why-it-failed](bugs/bug-upgraded-command-hid-why-it-failed.md) |
| `no-way-back-after-etcd-has-tls` | open in part | It takes steps by hand: [no-way-back-from-etcds-tls](bugs/bug-no-way-back-from-etcds-tls.md) |
| `key-tls-overwrites-the-running-controllers-key` | mended | [key-tls-replaced-a-key-in-use](bugs/bug-key-tls-replaced-a-key-in-use.md) |
| `etcd-never-starts-with-debians-hosts-file` | mended | [etcd-and-debians-hosts-file](bugs/bug-etcd-and-debians-hosts-file.md) |
| `a-service-without-tokens-refuses-the-crews-mute` | mended | It is meant, and now says what to do: [service-without-tokens-gave-no-remedy](bugs/bug-service-without-tokens-gave-no-remedy.md) |
| `any-local-user-unmutes-by-osc` | mended | [any-local-user-unmuted-by-osc](bugs/bug-any-local-user-unmuted-by-osc.md) |
| `leaderless-mute-misses-a-spare` | open in part | Mended unless no member of etcd answers as the controller starts: [a-standby-knew-only-its-file](bugs/bug-a-standby-knew-only-its-file.md), [a-controller-that-started-without-a-quorum-missed-spares](bugs/bug-a-controller-that-started-without-a-quorum-missed-spares.md) |
| `leaderless-mute-lifts-itself-at-an-older-rack` | open | It needs the rack to be upgraded |
| `returning-rack-plays-every-missed-scene` | mended | [starting-rack-played-every-missed-scene](bugs/bug-starting-rack-played-every-missed-scene.md) |
| `files-new-route-ignores-its-delay` | mended | [new-route-had-a-dropped-routes-delay](bugs/bug-new-route-had-a-dropped-routes-delay.md) |
| `removing-a-sounding-backup-is-not-refused` | mended | [sounding-backup-was-removed-unasked](bugs/bug-sounding-backup-was-removed-unasked.md) |
| `cut-mp3-passes-plan-but-is-silent` | mended | [mp3s-stuttered-or-ended-early](bugs/bug-mp3s-stuttered-or-ended-early.md) |
| `lock-flickers-under-an-accepted-delay` | mended | [accepted-delay-made-the-lock-flicker](bugs/bug-accepted-delay-made-the-lock-flicker.md) |
| `stray-box-moves-a-restarted-racks-latency` | mended | By undoing the fix that made them: [missed-latency-echoes-for-ever](bugs/bug-missed-latency-echoes-for-ever.md) |
| `neighbours-restart-moves-a-racks-latency` | mended | By undoing the fix that made them: [missed-latency-echoes-for-ever](bugs/bug-missed-latency-echoes-for-ever.md) |
| `playing-blank-rack-withholds-its-backup` | mended | [blank-rack-withholds-its-backup](bugs/bug-blank-rack-withholds-its-backup.md) |
| `unmute-sounds-a-moved-streams-old-sender` | mended | [unmute-sounds-a-moved-streams-old-sender](bugs/bug-unmute-sounds-a-moved-streams-old-sender.md) |
| `blank-rack-that-boots-first-ignores-its-mute` | mended | [blank-rack-boots-first](bugs/bug-blank-rack-boots-first.md) |
| `switching-off-leaves-tomorrow-on-the-spare-desk` | open in part | Mended unless the show names a controller that never runs: [switching-off-is-a-failover](bugs/bug-switching-off-is-a-failover.md) |
| `abandoned-restore-unmutes-a-renamed-rack` | mended | [abandoned-restore-unmuted-a-renamed-rack](bugs/bug-abandoned-restore-unmuted-a-renamed-rack.md) |
| `second-restore-is-acknowledged-while-a-removed-rack-plays` | mended | [second-restore-ended-before-the-removal](bugs/bug-second-restore-ended-before-the-removal.md) |
| `restore-silences-a-senders-spare` | mended | [restore-silenced-a-senders-spare](bugs/bug-restore-silenced-a-senders-spare.md) |
| `apply-to-a-dark-plant-is-lost-at-a-restart` | mended | [apply-to-a-dark-plant-is-lost](bugs/bug-apply-to-a-dark-plant-is-lost.md) |
| `one-empty-disk-locks-an-island` | mended | [one-empty-disk-locked-an-island](bugs/bug-one-empty-disk-locked-an-island.md) |
| `rack-never-locks-to-an-added-grandmaster` | mended | [rack-misses-an-added-grandmaster](bugs/bug-rack-misses-an-added-grandmaster.md) |
| `delayed-witness-unlocks-the-whole-plant-at-failover` | mended | [relaying-voter-lost-its-vote](bugs/bug-relaying-voter-lost-its-vote.md) |
| `swapped-jack-card-fails-for-ever` | mended | [jack-waits-for-a-replaced-card](bugs/bug-jack-waits-for-a-replaced-card.md) |
| `apply-waits-for-a-replaced-jack-card` | mended | [jack-waits-for-a-replaced-card](bugs/bug-jack-waits-for-a-replaced-card.md) |
| `deck-that-missed-a-jump-stops-the-others` | mended | [deck-that-missed-a-jump-stops-the-others](bugs/bug-deck-that-missed-a-jump-stops-the-others.md) |
| `neighbours-restart-silences-a-first-nights-rack` | open in part | Made by KB3's fix. Mended unless the rack has heard no box yet: [blank-rack-boots-first](bugs/bug-blank-rack-boots-first.md) |
| `takeover-accepts-a-delay-that-nobody-accepted` | mended | [relaying-voter-lost-its-vote](bugs/bug-relaying-voter-lost-its-vote.md) |
| `sheet-splits-a-half-locked-route` | mended | [sheet-split-a-half-locked-route](bugs/bug-sheet-split-a-half-locked-route.md) |
| `earlier-unmute-lifts-the-emergency-mute` | mended | [leaderless-mute-was-lifted](bugs/bug-leaderless-mute-was-lifted.md) |
| `retried-unmute-lifts-the-emergency-mute` | mended | [leaderless-mute-was-lifted](bugs/bug-leaderless-mute-was-lifted.md) |
| `waiting-mute-misses-a-restarted-rack` | mended | [leaderless-mute-was-lifted](bugs/bug-leaderless-mute-was-lifted.md) |
| `mute-as-quorum-goes-cannot-be-taken-back` | mended | [leaderless-mute-was-lifted](bugs/bug-leaderless-mute-was-lifted.md) |
| `leaderless-mute-misses-added-outputs` | mended | [leaderless-mute-was-lifted](bugs/bug-leaderless-mute-was-lifted.md) |
| `waiting-unmute-acts-again-over-a-later-mute` | open in part | A waiting mute still acts again. A fix lost a later mute: [leaderless-mute-was-lifted](bugs/bug-leaderless-mute-was-lifted.md), [untested-issues](untested-issues.md) |
| `waiting-unmute-blames-the-red-network` | mended | [waiting-unmute-blamed-a-network](bugs/bug-waiting-unmute-blamed-a-network.md) |
| `unmute-after-a-revert-sounds-the-backup` | mended | [unmute-after-a-revert-sounds-the-backup](bugs/bug-unmute-after-a-revert-sounds-the-backup.md) |
| `cut-off-controller-undoes-the-standbys-work` | mended | [leader-missed-a-takeover](bugs/bug-leader-missed-a-takeover.md) |
| `replugged-controller-trusts-a-stale-mirror` | mended | [leader-missed-a-takeover](bugs/bug-leader-missed-a-takeover.md) |
| `standbys-apply-is-taken-for-a-fork` | mended | [leader-missed-a-takeover](bugs/bug-leader-missed-a-takeover.md) |
| `standby-drops-a-fresh-mute-after-time-went-back` | mended | [leader-missed-a-takeover](bugs/bug-leader-missed-a-takeover.md) |
| `blank-controller-with-a-retitled-file-takes-the-plant` | mended | [another-shows-file-took-the-plant](bugs/bug-another-shows-file-took-the-plant.md) |
| `undo-overwrites-an-applied-delay` | mended | [console-undo-overwrites-a-later-delay](bugs/bug-console-undo-overwrites-a-later-delay.md) |
| `gst-sink-dies-though-its-stream-remains` | mended | [gst-sink-dies-though-its-stream-remains](bugs/bug-gst-sink-dies-though-its-stream-remains.md) |
| `two-gst-sources-shred-one-output` | mended | [two-gst-sources-shred-one-output](bugs/bug-two-gst-sources-shred-one-output.md) |
| `moved-stream-vanishes-from-the-nmos-registry` | mended | [moved-stream-vanishes-from-the-nmos-registry](bugs/bug-moved-stream-vanishes-from-the-nmos-registry.md) |
| `mp3-in-a-wav-passes-plan-but-is-silent` | mended | [mp3-in-a-wav-was-silent](bugs/bug-mp3-in-a-wav-was-silent.md) |
| `tagged-flac-is-refused-as-cut` | mended | [tagged-flac-was-refused](bugs/bug-tagged-flac-was-refused.md) |
| `responder-sends-syncs-into-the-live-show` | mended | [network-test-tried-ptp-one-way](bugs/bug-network-test-tried-ptp-one-way.md) |
| `late-racks-never-lock-among-many-voters` | mended | By undoing the fix that made it: [copy-voted-among-many-voters](bugs/bug-copy-voted-among-many-voters.md) |
| `blank-etcd-member-votes` | mended | [an-empty-etcd-member-voted](bugs/bug-an-empty-etcd-member-voted.md) |
| `deploy-again-takes-the-standbys-changed-key` | mended | [an-earlier-key-file-undid-a-change](bugs/bug-an-earlier-key-file-undid-a-change.md) |
| `deploy-again-brings-back-a-forgotten-key` | mended | [an-earlier-key-file-undid-a-change](bugs/bug-an-earlier-key-file-undid-a-change.md) |
| `overlay-restart-loses-every-vote` | mended | [an-overlay-restart-lost-every-vote](bugs/bug-an-overlay-restart-lost-every-vote.md) |
| `what-if-ignores-etcds-quorum` | open in part | Mended while a member is away. Two machines at once get only a note: [what-if-ignored-etcds-quorum](bugs/bug-what-if-ignored-etcds-quorum.md) |
| `superseded-cue-plays-all-the-same` | mended | By undoing the fix that made it: [superseded-cue-played-all-the-same](bugs/bug-superseded-cue-played-all-the-same.md) |
| `armed-edit-ignores-its-if-version` | open | Its fix was undone: [armed-edit-ignores-its-if-version](bugs/bug-armed-edit-ignores-its-if-version.md) |
| `recall-undoes-a-revert` | open | Made by a fix, and kept on purpose: [stereo-route-was-half-on-its-backup](bugs/bug-stereo-route-was-half-on-its-backup.md) |
| `revert-to-a-missing-input-cuts-the-sound` | open in part | Mended for a whole route: [revert-to-a-missing-input-cut-the-sound](bugs/bug-revert-to-a-missing-input-cut-the-sound.md) |
| `nmos-narrower-stream-still-leaves-the-old` | open in part | Mended after an apply. The fix beyond a crew's patch removed the crew's routes, and was undone: [nmos-narrower-stream-still-left-the-old](bugs/bug-nmos-narrower-stream-still-left-the-old.md) |
| `recovered-backup-takes-over-late` | mended | [recovered-backup-took-over-late](bugs/bug-recovered-backup-took-over-late.md) |
| `accept-cable-signal-kills-a-program` | open | Only the advice is corrected: [no-controller-no-accept-cable](bugs/bug-no-controller-no-accept-cable.md) |
| `returning-rack-plays-its-old-source` | open in part | Mended if a controller reaches the rack first, and the swap was no apply: [returning-rack-plays-its-old-source](bugs/bug-returning-rack-plays-its-old-source.md) |
| `added-standby-takes-itself-for-the-desk` | mended | [an-added-standby-took-itself-for-the-desk](bugs/bug-an-added-standby-took-itself-for-the-desk.md) |
| `standbys-alarm-list-says-nobody-leads` | mended | [a-standby-said-that-nobody-leads](bugs/bug-a-standby-said-that-nobody-leads.md) |
| `leaderless-mute-misses-a-rack-that-missed-an-apply` | mended | A removed rack is reached by a pattern, and not by its name: [a-leaderless-mute-missed-a-renamed-rack](bugs/bug-a-leaderless-mute-missed-a-renamed-rack.md) |
| `leaderless-unmute-revives-an-old-mute` | mended | [an-unmute-revived-an-old-mute](bugs/bug-an-unmute-revived-an-old-mute.md) |
| `waiting-unmute-supersedes-a-waiting-mute` | mended | [a-waiting-unmute-superseded-a-later-mute](bugs/bug-a-waiting-unmute-superseded-a-later-mute.md) |
| `consoles-second-mute-abandons-the-first` | mended | [the-consoles-second-mute-ended-its-first](bugs/bug-the-consoles-second-mute-ended-its-first.md) |
| `requests-for-an-unheard-rack-undo-the-standbys-work` | mended | [requests-for-an-unheard-rack-undid-later-work](bugs/bug-requests-for-an-unheard-rack-undid-later-work.md) |
| `one-used-rack-keeps-a-new-plant-silent` | mended | [one-used-rack-kept-a-new-plant-silent](bugs/bug-one-used-rack-kept-a-new-plant-silent.md) |
| `foreign-hiccup-fails-the-show-for-ever` | mended | By undoing the fix that made it: [foreign-hiccup-fails-the-show](bugs/bug-foreign-hiccup-fails-the-show.md) |
| `unjoined-jack-backup-silences-the-pa` | mended | [unjoined-backup-silences-the-pa](bugs/bug-unjoined-backup-silences-the-pa.md) |
| `waiting-unmute-lifts-a-later-mute-of-one-output` | mended | [a-waiting-unmute-superseded-a-later-mute](bugs/bug-a-waiting-unmute-superseded-a-later-mute.md) |
| `spare-lacks-an-unsaved-mute` | open | One attempt failed: [spare-lacks-an-unsaved-mute](bugs/bug-spare-lacks-an-unsaved-mute.md) |
| `paused-controller-replays-an-osc-mute` | mended | Made by a fix: [woken-controller-obeyed-an-old-osc-mute](bugs/bug-woken-controller-obeyed-an-old-osc-mute.md) |
| `paused-leader-drops-osc-commands` | mended | Made by a fix: [woken-controller-obeyed-an-old-osc-mute](bugs/bug-woken-controller-obeyed-an-old-osc-mute.md) |
| `foreign-name-reused-spoils-every-backup` | mended | [a-reused-foreign-name-spoiled-every-backup](bugs/bug-a-reused-foreign-name-spoiled-every-backup.md) |
| `consoles-unmute-overtakes-its-gain` | mended | [the-consoles-unmute-overtook-its-gain](bugs/bug-the-consoles-unmute-overtook-its-gain.md) |
| `gst-camera-moves-the-running-sound` | mended | Made by a fix: [camera-moved-another-pipelines-sound](bugs/bug-camera-moved-another-pipelines-sound.md) |
| `deploy-after-swapped-names-swaps-the-racks` | mended | Made by a fix: [deploy-swapped-two-renamed-racks](bugs/bug-deploy-swapped-two-renamed-racks.md) |
| `deploy-with-one-controller-less-abandons-the-store` | mended | [one-controller-less-abandoned-the-store](bugs/bug-one-controller-less-abandoned-the-store.md) |
| `deploy-puts-both-grandmasters-on-one-machine` | mended | [deploy-put-two-grandmasters-together](bugs/bug-deploy-put-two-grandmasters-together.md) |
| `soundcheck-from-another-box-moves-the-microphone` | mended | [soundcheck-moved-a-microphone](bugs/bug-soundcheck-moved-a-microphone.md) |
| `reset-unmutes-a-renamed-or-returned-rack` | mended | [a-reset-lost-a-renamed-racks-mutes](bugs/bug-a-reset-lost-a-renamed-racks-mutes.md) |
| `reset-moves-a-mute-to-another-rack` | mended | [a-reset-lost-a-renamed-racks-mutes](bugs/bug-a-reset-lost-a-renamed-racks-mutes.md) |
| `restore-sounds-a-muted-feed-before-its-mute` | open in part | Not on a locked output, or at a rack that is told late: [restore-sounded-a-feed-before-its-mute](bugs/bug-restore-sounded-a-feed-before-its-mute.md) |
| `unchanged-sheet-silences-a-route-under-a-pending-patch` | mended | [fresh-file-silenced-a-route-under-a-pending-patch](bugs/bug-fresh-file-silenced-a-route-under-a-pending-patch.md) |
| `restore-gives-a-returning-rack-to-its-replaced-box` | mended | [restore-returned-a-rack-to-its-replaced-box](bugs/bug-restore-returned-a-rack-to-its-replaced-box.md) |
| `unchanged-sheet-pins-the-delays` | mended | [unchanged-sheet-pinned-the-delays](bugs/bug-unchanged-sheet-pinned-the-delays.md) |
| `making-a-rack-a-grandmaster-unmutes-it` | open in part | It is now refused while the rack has settings. Labels and alarms still go: [making-a-rack-a-grandmaster-unmuted-it](bugs/bug-making-a-rack-a-grandmaster-unmuted-it.md) |
| `restore-cuts-the-output-of-a-later-stream` | open | One attempt failed: [restore-cuts-a-later-stream-early](bugs/bug-restore-cuts-a-later-stream-early.md) |
| `same-sheet-again-takes-a-channel-label-back` | mended | [same-sheet-took-a-label-back](bugs/bug-same-sheet-took-a-label-back.md) |
| `standby-that-is-put-back-is-lost` | mended | [a-standby-that-was-put-back-was-lost](bugs/bug-a-standby-that-was-put-back-was-lost.md) |
| `earlier-recall-undoes-an-acknowledged-apply` | mended | [earlier-recall-undoes-a-later-apply](bugs/bug-earlier-recall-undoes-a-later-apply.md) |
| `earlier-recall-undoes-a-devices-new-delay` | mended | [earlier-recall-undoes-a-later-apply](bugs/bug-earlier-recall-undoes-a-later-apply.md) |
| `earlier-recall-silences-outputs-that-an-apply-adds` | mended | [earlier-recall-undoes-a-later-apply](bugs/bug-earlier-recall-undoes-a-later-apply.md) |
| `stuck-apply-blocks-a-racks-patches` | open in part | Scenes, and the apply's own outputs, still wait: [stuck-apply-blocks-a-racks-patches](bugs/bug-stuck-apply-blocks-a-racks-patches.md) |
| `narrower-nmos-stream-removes-the-crews-route` | mended | Made by a fix: [nmos-narrower-stream-removed-the-crews-route](bugs/bug-nmos-narrower-stream-removed-the-crews-route.md) |
| `consoles-mute-is-never-sent-behind-two-unmutes` | mended | Made by a fix: [the-consoles-mute-waited-behind-two-unmutes](bugs/bug-the-consoles-mute-waited-behind-two-unmutes.md) |
| `consoles-mute-waits-a-second-after-a-restart` | mended | Made by a fix: [the-consoles-mute-waited-after-a-restart](bugs/bug-the-consoles-mute-waited-after-a-restart.md) |
| `consoles-unmute-waits-for-another-racks-setting` | mended | Made by a fix: [the-consoles-unmute-waited-for-a-watch](bugs/bug-the-consoles-unmute-waited-for-a-watch.md) |
| `recorded-retry-skips-a-rack-that-lacks-it` | mended | Made by a fix: [a-recorded-retry-skipped-a-rack](bugs/bug-a-recorded-retry-skipped-a-rack.md) |
| `returning-rack-plays-the-source-that-an-apply-replaced` | open | No time: [returning-rack-plays-its-old-source](bugs/bug-returning-rack-plays-its-old-source.md) |
| `what-if-trusts-a-backup-with-no-input` | mended | [what-if-trusts-a-backup-with-no-input](bugs/bug-what-if-trusts-a-backup-with-no-input.md) |
| `take-starts-with-a-dead-recorder` | mended | [take-starts-with-a-dead-recorder](bugs/bug-take-starts-with-a-dead-recorder.md) |
| `foreign-streams-slower-leg-slips` | mended | [foreign-streams-slower-leg-slips](bugs/bug-foreign-streams-slower-leg-slips.md) |
| `check-calls-a-leaderless-mute-broken` | mended | [check-calls-a-leaderless-mute-broken](bugs/bug-check-calls-a-leaderless-mute-broken.md) |
| `deploy-keeps-a-swap-whose-holds-are-gone` | mended | Made by a fix: [deploy-swapped-two-renamed-racks](bugs/bug-deploy-swapped-two-renamed-racks.md) |
| `soundcheck-from-another-card-moves-the-microphone` | mended | [soundcheck-moved-a-microphone](bugs/bug-soundcheck-moved-a-microphone.md) |
| `restore-sounds-a-stream-that-its-backup-does-not-route` | open | No time: [restore-sounds-a-stream-that-its-backup-does-not-route](bugs/bug-restore-sounds-a-stream-that-its-backup-does-not-route.md) |
| `stuck-apply-overwrites-a-later-backup` | open in part | What a fix made is mended. No time for the older part: [stuck-apply-overwrites-a-later-backup](bugs/bug-stuck-apply-overwrites-a-later-backup.md) |
| `revert-of-part-of-a-route-cuts-the-sound` | open | No time: [revert-to-a-missing-input-cut-the-sound](bugs/bug-revert-to-a-missing-input-cut-the-sound.md) |
| `later-foreign-group-stops-a-restore` | open | No time: [a-reused-foreign-name-spoiled-every-backup](bugs/bug-a-reused-foreign-name-spoiled-every-backup.md) |
| `consoles-unmute-overtakes-its-recall` | mended | [the-consoles-unmute-overtook-its-recall](bugs/bug-the-consoles-unmute-overtook-its-recall.md) |
| `stream-cannot-return-to-a-card-whose-input-is-taken` | mended | Made by a fix: [stream-could-not-return-to-its-card](bugs/bug-stream-could-not-return-to-its-card.md) |
| `soundcheck-on-two-machines-moves-the-microphone` | open | No time: [two-moves-lose-a-card-input](bugs/bug-two-moves-lose-a-card-input.md) |
| `consoles-mute-waits-for-a-fresh-unmutes-answer` | open | No time: [the-consoles-mute-waits-for-an-unmutes-answer](bugs/bug-the-consoles-mute-waits-for-an-unmutes-answer.md) |
| `what-if-calls-a-half-backed-route-silent` | open | Made by a fix. No time: [what-if-calls-a-half-backed-route-silent](bugs/bug-what-if-calls-a-half-backed-route-silent.md) |

## Leads

None of these has a case. [The swarm's page](mixed-nights-traced.md) has its open nights.

- Two of 20 large lists of scenes, asked at once, got 503. Clearing the `output` alarm after a card is replaced may cost sound.
- With over 384 answers held, the oldest is given early, as `pending`. That may break N100.
- The promise check's `day-sqlite known 881009` asks for a file that its rig was not started with.
- After two boxes exchange nodes, one may take over 1 s to attach. After a swap of names, a restarted controller with no quorum mutes the wrong rack of `f7a7247f`.
- An unmute may not wait after a change of WAV or card inputs.
- A guest's mute did not act at a controller that had missed a change of zones just before the quorum went.
- A jump of a foreign stream's sequence number still costs video, or uneven packets, 100 ms.
- A learnt latency may stick if it is changed back and the neighbours restart. A late program's backlog may hurt racks with a short latency.
- With bad stamps of 200 ns on transparent switches, clocks are locked for 62 to 84% of the time, against 85 to 91%.
- With 85% of switches transparent, harsh nights broke `align` in 7 of 250. None hung.
- A delay of 600 ns one way and a takeover now leave some plants in `holdover`. Bad stamps on the last grandmaster break `align` in 14 nights of 24, against 9 on `f7a7247f`.
- A restore that was sent just after a rack died held its patch for seconds, even with `--switched-off`. Four random days diverged after one.
- After some backups of `f7a7247f` were restored, `show diff` of the crew's file showed one route changed.
- After a reset with another `start`, an earlier backup is refused. A restore onto blank boxes leaves stopped WAV files looping.
- An armed swap whose old stream is removed within milliseconds of its time is `acknowledged`, and silent.
- On a standby with an old store, renaming an absent rack superseded its pending sheet and gain.
- In 580001437 a withdrawal stays `refused`, though it ran at two racks whose disks were then lost.
- In the promise check's `day-sqlite mixed 62`, a rack played at 8 ms when the show's latency was 5.
- By reading: a revert while the backup sends zeros may succeed though the first source lacks an input. A controller asks etcd's survivors only once as it starts.
- By reading: calls that wait for the store to save a `pending` request do not count against the 384 that may be held, so a flood might delay a mute. A later delay of 0 may be lost under a stuck apply.
- The checker's allowance for a mute with no leader is wider than its reason: it needs no delivery, and an unmute with no leader does not end it.
- By reading: `deploy` does not check a node that is renamed back to its first name.
- One native night of three with stops of 1.5 s broke `election`.

These nights of the clocks are traced, and not mended:

| Seed | Cause |
|---|---|
| 560001937 | No bug. Its locked clocks are 1.64 ms apart after a false `declare-off` |
| 877000043 | The checker's: a rack that never runs the show's version rightly has no lock |
| 560008244 | As two times meet, a rack starts 61 µs out for under 0.2 s, marked |
| 560000252 | Under jitter one rack leaves the common course by 27 µs for 0.3 s, marked (KB22) |
| 560007154 | In a stock election a grandmaster's only cable flaps, and each return restarts its listening |
| 815000275 | A quarter of all stamps are up to 1 ms out |

## Earlier cases that the safer answers changed

Cases that start nodes with no key, or OSC with no passcode, are run with `CORVANE_INSECURE=1`.

| Case | Why it no longer passes as written | In its place |
|---|---|---|
| `K20-even-delay-never-locks` | It asks for [a lock that can be false](bugs/bug-heat-hides-a-turning-delay.md#the-fix) | Its own night with `accept-cable`, in `test_limits.py` |
| `R12-big-etcd-store-never-opens` | It reads the show of a plant that is off. With `?unconfirmed=true` it passes | `test_a_lone_controller_leads_again_…`. Its limit of 35 s is in a twin that `make realtime` runs |

[A review](test-review-7.md) checked both. Night 1300100108 passes only because the checker no longer asks for its lock (KB79).
