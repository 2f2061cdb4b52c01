# What became of each bug

Model-labelled. KB numbers are the bugs that the project's records showed at `f7a7247f`. Named cases were found by independent tests of that build, and then of its fixes.
A mended bug's page names its test. [The known issues](../docs/known-issues.md) describe those that are open.

| Bug | Verdict | Page, or what was tried |
|---|---|---|
| KB1 | mended | [fresh-nights](fresh-nights.md); `test_a_controller_on_an_old_store_…` |
| KB2 | open | No time. `forced-apply-is-lost-with-the-store` shows it |
| KB3 | open | No time. `empty-disk-sounds-a-muted-output` shows it |
| KB4 | open in part | [half-done-sheet-had-two-outcomes](bugs/bug-half-done-sheet-had-two-outcomes.md) |
| KB7 | mended | [files-and-programs](files-and-programs.md) |
| KB8 | open | No time. `failover-is-forgotten-with-no-controller` shows it |
| KB9 | open in part | Only takes: [take-is-lost-without-a-word](bugs/bug-take-is-lost-without-a-word.md) |
| KB13 | open | No time. It is now an expected failure |
| KB15 | mended | [files-and-programs](files-and-programs.md) |
| KB17 | mended | [files-and-programs](files-and-programs.md) |
| KB18 | mended | [fresh-nights](fresh-nights.md); `power_up_test.cpp` |
| KB22 | open | No time. Night 63 shows it |
| KB25 | open in part | Only the command line: [command-with-an-id-sends-no-ticket](bugs/bug-command-with-an-id-sends-no-ticket.md) |
| KB27 | mended | [unsaved-mute-lapses-or-sticks](bugs/bug-unsaved-mute-lapses-or-sticks.md) |
| KB28 | mended | [files-and-programs](files-and-programs.md) |
| KB29 | open in part | [overwritten-wav-keeps-its-length](bugs/bug-overwritten-wav-keeps-its-length.md) |
| KB34 | open | Seed 330002383. An older store retries a patch with a ticket, and `Requests::reject` skips a removed, unheard receiver at which it ran. No time to mend it |
| KB36 | mended | [waits](waits.md) |
| KB37 | mended | [waits](waits.md) |
| KB38 | mended | [waits](waits.md) |
| KB39 | open in part | Mended for up to 10 devices of up to 16 routes: `test_last_gaps.py` |
| KB42 | mended | [fresh-nights](fresh-nights.md); `power_up_test.cpp` |
| KB43 | open in part | The early recall is mended: [fresh-nights](fresh-nights.md). The other listing is not traced |
| KB48 | open in part | [fresh-nights](fresh-nights.md). The seeds that still fail are expected failures |
| KB49 | open in part | Only `wrong-time`: `clock_alarms_test.cpp` |
| KB53 | open | The reply now names the fork. Seed 4410011 still fails |
| KB56 | mended | [files-and-programs](files-and-programs.md) |
| KB70 | open in part | [fresh-nights](fresh-nights.md). The seeds that still fail are expected failures |
| KB71 | open in part | [fresh-nights](fresh-nights.md). The seeds that still fail are expected failures |
| KB72 | open in part | [fresh-nights](fresh-nights.md). The seeds that still fail are expected failures |
| KB88 | open in part | [a-restore-holds-up-a-mute](bugs/bug-a-restore-holds-up-a-mute.md) |
| KB92 | not reproduced | All seven seeds pass |
| KB93 | mended | [alarm-test-lost-the-pages-poll](bugs/bug-alarm-test-lost-the-pages-poll.md) |
| KB94 | mended | [acknowledged-patch-is-pending-again](bugs/bug-acknowledged-patch-is-pending-again.md), and KB93. The third test is not in the suite |
| KB95 | mended | [saved-fixes](saved-fixes.md) |
| KB96 | mended | [saved-fixes](saved-fixes.md) |
| KB98 | open in part | Narrowed, but two of six lack a planted violation: [exemptions](exemptions.md) |
| KB99 | open in part | Narrowed, but two of six lack a planted violation: [exemptions](exemptions.md) |
| KB100 | open in part | Reviewed, and not all of it undone: [test-review-5](test-review-5.md) |
| KB103 | open in part | Reviewed, and not all of it undone: [test-review-5](test-review-5.md) |
| KB104 | open in part | Reviewed, and not all of it undone: [test-review-5](test-review-5.md) |
| KB107 | open in part | [slow-syncs-broke-lockstep](bugs/bug-slow-syncs-broke-lockstep.md). `make realtime` was not run |
| KB5, KB6, KB10, KB11, KB12, KB14, KB16, KB19, KB20, KB21, KB23, KB24, KB26, KB30, KB31, KB32, KB33, KB35, KB40, KB41, KB44, KB45, KB46, KB47, KB50, KB51, KB52, KB54, KB55, KB57, KB58, KB59, KB60, KB61, KB62, KB63, KB64, KB65, KB66, KB67, KB68, KB69, KB73, KB74, KB75, KB76, KB77, KB78, KB79, KB80, KB81, KB82, KB83, KB84, KB85, KB86, KB87, KB89, KB90, KB91, KB97, KB101, KB102, KB105, KB106, KB108 | open | No time |
| KB109 to KB116 | open | They need speed work |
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
| `constant-rate-mp3-falls-silent` | open | Made by the refusal of MP3s with no length, and kept, since a file that loops early is worse |
| `dead-box-stops-recalls-sooner` | mended | [a-dead-box-stops-the-mute](bugs/bug-a-dead-box-stops-the-mute.md) |
| `deploy-again-destroys-the-changed-key` | mended | [deploy-again-destroys-a-changed-key](bugs/bug-deploy-again-destroys-a-changed-key.md) |
| `deploy-misses-a-rename-to-a-removed-name` | mended | [deploy-reuses-a-boxs-name](bugs/bug-deploy-reuses-a-boxs-name.md) |
| `deploy-over-an-older-folder-swaps-two-racks` | mended | [deploy-reuses-a-boxs-name](bugs/bug-deploy-reuses-a-boxs-name.md) |
| `export-to-a-full-disk-destroys-the-last` | mended | [export-destroyed-the-earlier-file](bugs/bug-export-destroyed-the-earlier-file.md) |
| `first-deploy-after-an-upgrade-misses-a-swap` | open | An older folder does not say which renames it has seen. It has only an upgrade step |
| `gst-screen-is-silent-until-a-picture-comes` | mended | [gstreamer-moves-sound](bugs/bug-gstreamer-moves-sound.md) |
| `gst-seek-cuts-the-start-of-the-cue` | open | No time |
| `idle-short-latency-rack-silences-a-late-program` | open | No time. Not traced |
| `inactive-leg-stops-every-backup` | mended | [inactive-leg-stopped-every-backup](bugs/bug-inactive-leg-stopped-every-backup.md) |
| `jump-silences-a-deck-that-just-restarted` | mended | [jump-silences-playing-files](bugs/bug-jump-silences-playing-files.md) |
| `keep-acknowledges-an-apply-that-it-ignores` | mended | [keep-overwrote-live-routes](bugs/bug-keep-overwrote-live-routes.md) |
| `longer-delay-loses-a-programs-pictures` | mended | [swap-loses-a-programs-pictures](bugs/bug-swap-loses-a-programs-pictures.md) |
| `narrow-nmos-cues-still-refuse-a-patch` | open | Made by arming activations early. Limits on their width and number did not end it |
| `narrower-backup-strips-a-whole-scene-route` | mended | [narrower-backup-strips-a-scene](bugs/bug-narrower-backup-strips-a-scene.md) |
| `new-delay-misses-a-sheets-silent-outputs` | mended | [new-device-delay-misses-live-routes](bugs/bug-new-device-delay-misses-live-routes.md) |
| `new-delay-misses-an-upgraded-racks-silent-outputs` | mended | [new-device-delay-misses-live-routes](bugs/bug-new-device-delay-misses-live-routes.md) |
| `new-delay-supersedes-a-pending-patch` | open | Made by the fix for a device's new delay. No time |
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
| `pipewire-rate-change-leaves-the-pitch-wrong` | open | No time. After a live change of rate, 1000 Hz sounded at 919 Hz |
| `playing-files-are-called-stopped-after-a-jump` | mended | [jump-silences-playing-files](bugs/bug-jump-silences-playing-files.md) |
| `quick-delays-use-up-a-programs-picture-rings` | mended | [swap-loses-a-programs-pictures](bugs/bug-swap-loses-a-programs-pictures.md) |
| `record-is-refused-after-a-device-is-put-back` | mended | [record-is-refused-after-a-device-is-put-back](bugs/bug-record-is-refused-after-a-device-is-put-back.md) |
| `removing-the-old-stream-undoes-an-armed-swap` | mended | [removed-stream-undoes-a-fired-swap](bugs/bug-removed-stream-undoes-a-fired-swap.md) |
| `repatched-sheet-overwrites-channel-labels` | mended | [sheet-was-misread](bugs/bug-sheet-was-misread.md) |
| `replaced-recorder-records-for-ever` | mended | [replaced-recorder-records-for-ever](bugs/bug-replaced-recorder-records-for-ever.md) |
| `replugged-card-stays-silent-under-jack` | mended | [replugged-card-under-jack](bugs/bug-replugged-card-under-jack.md) |
| `replugged-controller-gives-no-backup` | open | [Kept on purpose](costs-of-the-fixes.md). The console lacks the way round it |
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
| `undo-of-a-recall-leaves-its-delays` | open | No time. `reversalOf` in the console leaves outputs that had no route |
| `upgrade-forgets-the-active-scene` | mended | [one-controller-alone-knew](bugs/bug-one-controller-alone-knew.md) |
| `waiting-gap-blinds-an-older-controller` | mended | [wait-blinds-an-older-controller](bugs/bug-wait-blinds-an-older-controller.md) |

## Leads

None of these has been followed up.

- `swarm --edits --ranges --backups --armed --outputs --restores`: an output is "unlike its table" in 901000483, 901000517 and 901001097, on `f7a7247f` too. Unasked routes: 901000030, 901000685, 901000937, 901002012. A route lost: 901000728.
- `swarm --edits --stores --forks --outputs`: 5114, 5160, 5228 and 5265. `--edits --stores --outputs`: 902000019.
- One box's full disk holds up the routes of a restore or a sheet that changes a label. `key status` waits for a renamed controller whose `was` has gone.
- An NMOS sender's version stays when an apply changes its `ptime`. A receiver that goes from 8 channels to 2 leaves outputs 3 to 8 sounding.
- A foreign stream loses about 100 ms if blue first appears as red dies, or if only its sequence number jumps, and 31 ms if one leg changes its SSRC.
- A file's delay for a route overwrites the crew's on another stream, though the preview leaves it alone. A tone on an unsaved mute is acknowledged.
- `show keep` may keep a wide unmute without the patch that came before it.
- With over 384 answers held, the oldest is given early, as `pending`. That may break N100.
- The promise check's `day-sqlite known 881009` asks for a file that its rig was not started with.
- A sheet that is retried with `--id` prints a change of label and then "acknowledged", without making it.
- A rack that takes a keep and a later apply in one step may play on a route that the losing side had patched by hand.
