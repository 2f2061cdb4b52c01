# Bugs

Each page says how the bug showed, its cause, its fix, its test and what the fix cost, in the code as it then was.
The [known issues](../../docs/reference/known-issues.md) are those that are open, and [the journal](../README.md) has the design decisions.

| Bug | What happened |
|---|---|
| [bug-C1-silent-until-the-clock-is-set](bug-C1-silent-until-the-clock-is-set.md) | A device was silent until its clock was set |
| [bug-C2-full-disk-under-the-log](bug-C2-full-disk-under-the-log.md) | A full disk under the log ended the whole show |
| [bug-C3-false-lock-on-a-slewing-machine](bug-C3-false-lock-on-a-slewing-machine.md) | Kernel stamps between machines gave false bounds |
| [bug-C4-slew-runs-on-in-a-stall](bug-C4-slew-runs-on-in-a-stall.md) | Stalled clocks went on slewing, and went on saying locked |
| [bug-C5-tests-with-real-time-limits](bug-C5-tests-with-real-time-limits.md) | Tests of failover had limits in real time |
| [bug-C6-neighbours-echo-behind-a-noisy-path](bug-C6-neighbours-echo-behind-a-noisy-path.md) | Neighbours on one switch echoed behind a noisy path |
| [bug-C7-no-last-turn-to-report-gaps](bug-C7-no-last-turn-to-report-gaps.md) | A node ended without a last turn, so its gaps went unreported |
| [bug-H1-last-grandmaster-gives-no-lock](bug-H1-last-grandmaster-gives-no-lock.md) | The last grandmaster of four gave no lock |
| [bug-K1-old-name-plays-new-stream](bug-K1-old-name-plays-new-stream.md) | A reused name sent the new stream as the old |
| [bug-K10-withdrawn-cue-fires](bug-K10-withdrawn-cue-fires.md) | A withdrawn patch fired at one receiver |
| [bug-K11-old-disk-undoes-acknowledged](bug-K11-old-disk-undoes-acknowledged.md) | An old disk overwrote a route that the running controller had acknowledged |
| [bug-K12-old-store-undoes-acknowledged](bug-K12-old-store-undoes-acknowledged.md) | An old store's pending patch overwrote an acknowledged route on a current disk |
| [bug-K13-M14-T7-clock-settings-silence-the-plant](bug-K13-M14-T7-clock-settings-silence-the-plant.md) | An apply of the clocks' settings silenced the plant |
| [bug-K14-unreported-silence-passes](bug-K14-unreported-silence-passes.md) | The checker passed unreported silence on every output (K14) |
| [bug-K15-first-200ms-unreported](bug-K15-first-200ms-unreported.md) | A route's first 200 ms of gap went unreported |
| [bug-K16-last-110ms-unreported](bug-K16-last-110ms-unreported.md) | A gap just before a power cut went unreported |
| [bug-K18-delayed-output-not-muted](bug-K18-delayed-output-not-muted.md) | A delayed output that is set to mute sounded on after it unlocked |
| [bug-K2-K3-K17-arrays-at-different-latencies](bug-K2-K3-K17-arrays-at-different-latencies.md) | Two arrays played at different latencies, unmarked |
| [bug-K20-even-ramp-on-a-long-chain](bug-K20-even-ramp-on-a-long-chain.md) | A slow ramp of delay on every link of a long chain costs the lock |
| [bug-K22-new-grandmasters-never-lock](bug-K22-new-grandmasters-never-lock.md) | Replacing the grandmasters by apply cost the lock for good |
| [bug-K4-K5-apply-called-superseded](bug-K4-K5-apply-called-superseded.md) | An apply that was in force was called superseded |
| [bug-K6-failing-with-no-cause](bug-K6-failing-with-no-cause.md) | The verdict was failing, with no failing route and no alarm |
| [bug-K7-W11-false-alarm-armed-patch-and-two-applies](bug-K7-W11-false-alarm-armed-patch-and-two-applies.md) | The checker called a right route unasked for, when an armed patch waited through two applies (K7, W11) |
| [bug-K8-scene-splits-when-leader-dies](bug-K8-scene-splits-when-leader-dies.md) | A scene split when the leader died while arming it |
| [bug-K9-refused-then-takes-effect](bug-K9-refused-then-takes-effect.md) | A refused request took effect later |
| [bug-M1-moved-stream-loses-its-join](bug-M1-moved-stream-loses-its-join.md) | Moving a stream to another sender left the old sender deaf to it |
| [bug-M10-two-senders-mixed](bug-M10-two-senders-mixed.md) | Two boxes that sent one stream were mixed |
| [bug-M11-two-nodes-on-one-machine](bug-M11-two-nodes-on-one-machine.md) | Two nodes on one machine took each other's messages |
| [bug-M12-wav-in-another-folder](bug-M12-wav-in-another-folder.md) | A sender went silent if its WAV was in another folder than the controller's |
| [bug-M13-slewing-system-clock-stops-ptp](bug-M13-slewing-system-clock-stops-ptp.md) | A fast slew of the machine's clock stopped PTP |
| [bug-M15-log-reader-stops-the-sound](bug-M15-log-reader-stops-the-sound.md) | The reader of a device's log could kill it, or hang it |
| [bug-M16-camera-never-recovers](bug-M16-camera-never-recovers.md) | A frozen camera never sent again at a latency of 2 s |
| [bug-M17-two-foreign-senders-mixed](bug-M17-two-foreign-senders-mixed.md) | Two foreign senders on one group were mixed |
| [bug-M18-full-disk-under-listen](bug-M18-full-disk-under-listen.md) | A full disk ended a recording without a word |
| [bug-M19-slow-pictures-never-come-back](bug-M19-slow-pictures-never-come-back.md) | Slow pictures stayed dark after two times met |
| [bug-M2-S3-missing-wav-stops-the-device](bug-M2-S3-missing-wav-stops-the-device.md) | A WAV that the sender lacked stopped it from ever starting |
| [bug-M20-two-shows-with-one-name](bug-M20-two-shows-with-one-name.md) | Two shows with one name played each other's sound |
| [bug-M3-slip-plays-samples-twice](bug-M3-slip-plays-samples-twice.md) | A slip played samples twice |
| [bug-M4-foreign-format-change-is-noise](bug-M4-foreign-format-change-is-noise.md) | A foreign sender that restarted in another format was played as noise |
| [bug-M5-dead-sound-card-not-reported](bug-M5-dead-sound-card-not-reported.md) | A dead sound card was counted as played |
| [bug-M6-K19-jack-ports-ignore-an-apply](bug-M6-K19-jack-ports-ignore-an-apply.md) | An apply turned a JACK stream into noise or silence |
| [bug-M7-fixed-address-not-taken-back](bug-M7-fixed-address-not-taken-back.md) | A sender never went back to its fixed address |
| [bug-M8-no-start-on-one-network](bug-M8-no-start-on-one-network.md) | A node would not start on one network |
| [bug-M9-lost-interface-stalls-the-other](bug-M9-lost-interface-stalls-the-other.md) | Losing one interface stalled the other |
| [bug-P1-refused-patch-takes-effect](bug-P1-refused-patch-takes-effect.md) | A patch was refused, though one receiver carried it out |
| [bug-P10-false-alarm-apply-just-before-a-cue](bug-P10-false-alarm-apply-just-before-a-cue.md) | The checker blamed a route that was made ready for a cue, and never sounded (P10) |
| [bug-P3-retried-recall-runs-again](bug-P3-retried-recall-runs-again.md) | A late copy of a recall ran again |
| [bug-P5-order-obeyed-twice](bug-P5-order-obeyed-twice.md) | An order was obeyed twice |
| [bug-P6-swap-to-a-dead-sender-drops-the-old](bug-P6-swap-to-a-dead-sender-drops-the-old.md) | A swap to a sender that had just died dropped the old route |
| [bug-P7-old-file-name-patches-wrong-stream](bug-P7-old-file-name-patches-wrong-stream.md) | A controller with an old file and an empty store patched the wrong stream |
| [bug-P8-P4-P2-retry-changes-its-word](bug-P8-P4-P2-retry-changes-its-word.md) | A retry got another word than its first try |
| [bug-P9-spare-loops-wav-out-of-place](bug-P9-spare-loops-wav-out-of-place.md) | A box without a show file played its WAV out of place |
| [bug-R1-unapplied-file-repatches-plant](bug-R1-unapplied-file-repatches-plant.md) | An empty store sent the plant the routes of a file that nobody had applied (also W2) |
| [bug-R10-W18-absent-receiver-takes-cues-out-of-turn](bug-R10-W18-absent-receiver-takes-cues-out-of-turn.md) | A receiver that was away took armed changes out of turn |
| [bug-R11-absent-receiver-stops-all-scenes](bug-R11-absent-receiver-stops-all-scenes.md) | One absent receiver stopped every scene |
| [bug-R12-big-etcd-store-never-opens](bug-R12-big-etcd-store-never-opens.md) | A large etcd store never opened again |
| [bug-R13-two-devices-one-disk](bug-R13-two-devices-one-disk.md) | Two devices shared one disk file, and lost routes |
| [bug-R14-broken-standby-keeps-the-lease](bug-R14-broken-standby-keeps-the-lease.md) | A standby that could not use the store kept the lease |
| [bug-R15-two-names-one-node](bug-R15-two-names-one-node.md) | Two boxes filled one renamed node, with no alarm |
| [bug-R16-check-aborts-on-an-early-cue](bug-R16-check-aborts-on-an-early-cue.md) | The checker aborted when an armed change fired early by true time (R16) |
| [bug-R17-torn-etcd-record-never-opens](bug-R17-torn-etcd-record-never-opens.md) | After a torn etcd record, no controller led again |
| [bug-R2-armed-delay-undoes-later-patch](bug-R2-armed-delay-undoes-later-patch.md) | An armed change of delay undid later patches |
| [bug-R4-read-only-disk-forgets-routes](bug-R4-read-only-disk-forgets-routes.md) | A read-only disk was ignored, and never opened again |
| [bug-R5-renamed-show-two-leaders](bug-R5-renamed-show-two-leaders.md) | Renaming a show gave two leaders, which overwrote each other |
| [bug-R7-big-table-silences-its-receiver](bug-R7-big-table-silences-its-receiver.md) | A large table cut its receiver's sound, and never arrived |
| [bug-R8-restart-makes-a-draft-the-show](bug-R8-restart-makes-a-draft-the-show.md) | One more restart made an unapplied file the show |
| [bug-R9-apply-removes-unheard-routes](bug-R9-apply-removes-unheard-routes.md) | An apply removed an absent receiver's routes without consent |
| [bug-S1-apply-swaps-wav-of-same-name](bug-S1-apply-swaps-wav-of-same-name.md) | Applying an unchanged file gave a stream another stream's WAV |
| [bug-S10-show-text-kills-controller](bug-S10-show-text-kills-controller.md) | A show's text killed the controller, even in a diff |
| [bug-S11-open-etcd-gives-token-away](bug-S11-open-etcd-gives-token-away.md) | The plant's own etcd took a web page's write, and an operator's token was sent there |
| [bug-S12-one-box-wraps-the-epoch](bug-S12-one-box-wraps-the-epoch.md) | One box's status wrapped the epoch, and stopped all patching |
| [bug-S13-pieces-kept-for-ever](bug-S13-pieces-kept-for-ever.md) | Pieces of messages were kept for ever |
| [bug-S14-real-gear-takes-rehearsal-latency](bug-S14-real-gear-takes-rehearsal-latency.md) | Real gear took `rehearsal_latency` |
| [bug-S15-taken-away-route-returns](bug-S15-taken-away-route-returns.md) | Three refused patches played, after an older store came back |
| [bug-S2-R6-W15-moved-switch-kills-controller](bug-S2-R6-W15-moved-switch-kills-controller.md) | Moving a transparent switch killed the controller |
| [bug-S4-removed-box-gets-new-keys](bug-S4-removed-box-gets-new-keys.md) | A stolen box that was taken out of the show was sent the new keys (S4, R3) |
| [bug-S5-guest-takes-over-a-leg](bug-S5-guest-takes-over-a-leg.md) | A guest with no key took over a leg |
| [bug-S6-replayed-beacon-diverts-nodes](bug-S6-replayed-beacon-diverts-nodes.md) | One recorded beacon cut the plant off from its controller |
| [bug-S7-removed-controller-crashes](bug-S7-removed-controller-crashes.md) | Removing the running controller with its switch killed it |
| [bug-S8-retired-key-freezes-the-show](bug-S8-retired-key-freezes-the-show.md) | One datagram under a retired key froze the show for ever |
| [bug-S9-nmos-skips-the-read-queue](bug-S9-nmos-skips-the-read-queue.md) | With `--nmos`, a viewer's reads held up a patch for 20 s |
| [bug-T1-T21-old-declaration-comes-back](bug-T1-T21-old-declaration-comes-back.md) | An old `declare-off` came back with a box that had been unplugged |
| [bug-T10-delay-changes-direction](bug-T10-delay-changes-direction.md) | A delay that passed from one direction to the other gave a false lock |
| [bug-T11-no-quorum-averages-a-bad-leg](bug-T11-no-quorum-averages-a-bad-leg.md) | Without a quorum, a bad leg was averaged with a good one |
| [bug-T12-added-backup-never-locks](bug-T12-added-backup-never-locks.md) | A backup that an apply had added could never give a lock |
| [bug-T13-sick-leader](bug-T13-sick-leader.md) | A leader whose clock had failed was never replaced |
| [bug-T14-echo-for-minutes](bug-T14-echo-for-minutes.md) | An output echoed for minutes while it slewed, and the verdict was protected (T14, W13) |
| [bug-T16-pi-servo-wrong-rate](bug-T16-pi-servo-wrong-rate.md) | The PI servo locked on a wrong rate |
| [bug-T17-small-delays-add-up](bug-T17-small-delays-add-up.md) | Small delays one way added up to a false lock |
| [bug-T18-K21-asymmetry-from-power-up](bug-T18-K21-asymmetry-from-power-up.md) | A delay one way that was there from power-up gave a false lock |
| [bug-T19-no-voters](bug-T19-no-voters.md) | A show with no voters locked on both sides of a split |
| [bug-T2-spare-doubles-a-vote](bug-T2-spare-doubles-a-vote.md) | A spare doubled the vote of a witness that was still running |
| [bug-T20-one-clock-excuses-all](bug-T20-one-clock-excuses-all.md) | One slewing clock excused every device from locking (T20) |
| [bug-T22-new-venue-accepts-every-cable](bug-T22-new-venue-accepts-every-cable.md) | A new venue stopped every cable being held to its length |
| [bug-T3-leader-with-other-voters](bug-T3-leader-with-other-voters.md) | A leader with another list of voters was believed |
| [bug-T4-convicted-leg-trusted-alone](bug-T4-convicted-leg-trusted-alone.md) | A leg that was proved wrong was trusted once it was alone |
| [bug-T5-old-venue-accepts-a-bad-cable](bug-T5-old-venue-accepts-a-bad-cable.md) | A box with last week's file accepted a bad cable for the crew |
| [bug-T6-W20-applied-calibration-ignored](bug-T6-W20-applied-calibration-ignored.md) | An applied calibration was acknowledged and ignored |
| [bug-T8-returning-box-moves-the-plant](bug-T8-returning-box-moves-the-plant.md) | One returning box moved the whole plant to its time |
| [bug-T9-stock-election-has-no-quorum](bug-T9-stock-election-has-no-quorum.md) | In a stock election two islands both locked, and a restarted grandmaster moved the plant |
| [bug-W0-failing-seeds](bug-W0-failing-seeds.md) | Seeds of the swarm that fail (W0) |
| [bug-W1-older-change-overwrites-acknowledged](bug-W1-older-change-overwrites-acknowledged.md) | After show time went back, an earlier change fired over a later one |
| [bug-W10-checker-takes-minutes](bug-W10-checker-takes-minutes.md) | The checker took minutes over a short night (W10) |
| [bug-W12-false-alarm-at-a-seam](bug-W12-false-alarm-at-a-seam.md) | The checker called a gap at a seam reported once too often (W12) |
| [bug-W14-short-losses-of-lock](bug-W14-short-losses-of-lock.md) | Locks were lost for a moment at a handover, after jitter and behind a transparent switch |
| [bug-W16-T15-freed-cabling](bug-W16-T15-freed-cabling.md) | A clock read freed memory after an apply, and locked 50 µs out |
| [bug-W17-older-show-undoes-acknowledged-apply](bug-W17-older-show-undoes-acknowledged-apply.md) | An older show undid an apply that was acknowledged with no show time |
| [bug-W19-apply-acknowledged-before-a-receiver-is-heard](bug-W19-apply-acknowledged-before-a-receiver-is-heard.md) | An apply was acknowledged before a receiver that it touched had been heard |
| [bug-W21-clock-steps-when-a-box-joins](bug-W21-clock-steps-when-a-box-joins.md) | A clock stepped when its box was given another show |
| [bug-W3-negative-round-trip](bug-W3-negative-round-trip.md) | Bad stamps at power-up were saved as a round trip below zero |
| [bug-W4-controller-waits-for-a-deaf-node](bug-W4-controller-waits-for-a-deaf-node.md) | A controller with an empty store waited for ever on one deaf node |
| [bug-W5-table-sent-without-its-show](bug-W5-table-sent-without-its-show.md) | A table went out without its show |
| [bug-W6-second-opinion-moves-a-good-clock](bug-W6-second-opinion-moves-a-good-clock.md) | A bad second opinion moved a good clock by milliseconds |
| [bug-W7-keys-retired-without-a-switch](bug-W7-keys-retired-without-a-switch.md) | Keys were retired without a switch that was away |
| [bug-W8-gap-after-a-thaw](bug-W8-gap-after-a-thaw.md) | A thawed receiver played out of place, and then dropped packets |
| [bug-W9-lock-lost-when-noise-ends](bug-W9-lock-lost-when-noise-ends.md) | The lock was lost for 15 s when noise ended |
| [bug-a-bad-backup-source-saved-half-a-scene](bug-a-bad-backup-source-saved-half-a-scene.md) | A backup source that did not fit saved half a scene |
| [bug-a-controller-that-started-without-a-quorum-missed-spares](bug-a-controller-that-started-without-a-quorum-missed-spares.md) | A controller that started while etcd had no quorum could not mute a spare |
| [bug-a-dead-box-stops-the-mute](bug-a-dead-box-stops-the-mute.md) | Labels beside a dead box stopped every recall and every mute |
| [bug-a-deployed-controllers-unit-never-started](bug-a-deployed-controllers-unit-never-started.md) | The unit that `deploy` writes for a controller could not start it |
| [bug-a-forged-osc-packet-muted-the-show](bug-a-forged-osc-packet-muted-the-show.md) | A forged OSC packet muted the show |
| [bug-a-leaderless-mute-missed-a-renamed-rack](bug-a-leaderless-mute-missed-a-renamed-rack.md) | With no leader, a mute missed a rack that had missed an apply |
| [bug-a-lost-member-of-etcd-went-unseen](bug-a-lost-member-of-etcd-went-unseen.md) | `what-if` called it safe to switch off a second of etcd's three machines |
| [bug-a-node-with-no-key-obeyed-anybody](bug-a-node-with-no-key-obeyed-anybody.md) | A node with no key obeyed anybody |
| [bug-a-recorded-retry-skipped-a-rack](bug-a-recorded-retry-skipped-a-rack.md) | A retry whose outcome the keepers had skipped a rack that lacked it |
| [bug-a-rehearsal-leaked-into-real-gear](bug-a-rehearsal-leaked-into-real-gear.md) | A rehearsal's addresses and latency reached real gear, by its store and by its export |
| [bug-a-renamed-standby-was-lost](bug-a-renamed-standby-was-lost.md) | A renamed standby was "lost" once its file had no `was` |
| [bug-a-reset-evicted-a-spare](bug-a-reset-evicted-a-spare.md) | A reset with other groups took a spare out of its place |
| [bug-a-reset-lost-a-renamed-racks-mutes](bug-a-reset-lost-a-renamed-racks-mutes.md) | A reset lost a renamed rack's mutes, and moved card inputs |
| [bug-a-reset-unmuted-outputs](bug-a-reset-unmuted-outputs.md) | `show reset` cleared mutes and gains |
| [bug-a-restore-holds-up-a-mute](bug-a-restore-holds-up-a-mute.md) | A restore held up every other request, a mute too |
| [bug-a-reused-foreign-name-spoiled-every-backup](bug-a-reused-foreign-name-spoiled-every-backup.md) | A foreign stream's name, given to one of ours, spoiled every backup |
| [bug-a-second-controller-lost-the-log](bug-a-second-controller-lost-the-log.md) | Adding a second controller lost the log and a pending mute |
| [bug-a-set-aside-show-named-the-plants-wavs](bug-a-set-aside-show-named-the-plants-wavs.md) | A set-aside show named WAV files that only the plant had |
| [bug-a-silent-etcd-crashed-a-starting-controller](bug-a-silent-etcd-crashed-a-starting-controller.md) | A controller that started while etcd was silent crashed |
| [bug-a-standby-knew-only-its-file](bug-a-standby-knew-only-its-file.md) | With no leader, a standby could not mute a spare, and neither a guest nor the console could mute |
| [bug-a-standby-said-that-nobody-leads](bug-a-standby-said-that-nobody-leads.md) | A standby with its own store said that nobody leads |
| [bug-a-standby-that-was-put-back-was-lost](bug-a-standby-that-was-put-back-was-lost.md) | A standby that was put back was called lost |
| [bug-a-waiting-unmute-superseded-a-later-mute](bug-a-waiting-unmute-superseded-a-later-mute.md) | A waiting unmute superseded a later mute |
| [bug-abandoned-changes-lock-out-the-mute](bug-abandoned-changes-lock-out-the-mute.md) | Changes whose clients had gone kept everybody else out |
| [bug-abandoned-restore-unmuted-a-renamed-rack](bug-abandoned-restore-unmuted-a-renamed-rack.md) | An abandoned restore unmuted a rack that it renamed |
| [bug-accept-cable-for-an-absent-box](bug-accept-cable-for-an-absent-box.md) | `accept-cable` accepted whatever round trip came next |
| [bug-accepted-delay-made-the-lock-flicker](bug-accepted-delay-made-the-lock-flicker.md) | The lock flickered under an accepted delay |
| [bug-acknowledged-before-its-receipt](bug-acknowledged-before-its-receipt.md) | An acknowledged patch became superseded |
| [bug-acknowledged-patch-is-pending-again](bug-acknowledged-patch-is-pending-again.md) | The log called an acknowledged patch pending again |
| [bug-acknowledged-take-over-is-lost](bug-acknowledged-take-over-is-lost.md) | An order to hand the lead straight back was lost |
| [bug-add-with-backup-covers-one-output](bug-add-with-backup-covers-one-output.md) | An add with a backup backed up only one output |
| [bug-added-certificates-broke-failover](bug-added-certificates-broke-failover.md) | Controllers that were only given certificates could not pass on a mute |
| [bug-added-receiver-not-in-doubt](bug-added-receiver-not-in-doubt.md) | After a lost store, a receiver that an apply had added was taken to hold nothing |
| [bug-added-voters-ignored](bug-added-voters-ignored.md) | An apply that added voters was acknowledged, and added none |
| [bug-added-voters-lost-with-the-disks](bug-added-voters-lost-with-the-disks.md) | Added voters lost their votes with the clocks' disks |
| [bug-address-change-on-red-drops-blue](bug-address-change-on-red-drops-blue.md) | A change of red's address dropped packets on blue |
| [bug-advice-named-a-missing-option](bug-advice-named-a-missing-option.md) | `record`, `playback` and `label` advised an option that they lacked |
| [bug-aes67-founding-starts-over](bug-aes67-founding-starts-over.md) | Under AES67, one fault at power-up kept the plant silent for 16 s |
| [bug-aes67-late-grandmaster-held-up-founding](bug-aes67-late-grandmaster-held-up-founding.md) | Under AES67, a main grandmaster that came on late kept the plant silent for 14 s |
| [bug-aes67-two-late-grandmasters-found-late](bug-aes67-two-late-grandmasters-found-late.md) | Under AES67, two grandmasters that start late found late |
| [bug-alarm-test-lost-the-pages-poll](bug-alarm-test-lost-the-pages-poll.md) | The console's test of two seconds hung as it set up its page |
| [bug-alarm-test-timed-the-host](bug-alarm-test-timed-the-host.md) | The console's test of two seconds timed the host |
| [bug-alsa-cards-that-never-played](bug-alsa-cards-that-never-played.md) | Several kinds of ALSA card never played |
| [bug-an-added-standby-took-itself-for-the-desk](bug-an-added-standby-took-itself-for-the-desk.md) | An added standby took itself for the desk |
| [bug-an-apply-undid-the-crews-labels](bug-an-apply-undid-the-crews-labels.md) | An apply undid the crew's labels |
| [bug-an-earlier-key-file-undid-a-change](bug-an-earlier-key-file-undid-a-change.md) | Copying a deployment again took a standby's new key, or brought a deleted one back |
| [bug-an-empty-etcd-member-voted](bug-an-empty-etcd-member-voted.md) | A member of etcd with a new disk voted, and wedged the store |
| [bug-an-empty-store-believed-a-retired-key](bug-an-empty-store-believed-a-retired-key.md) | On an empty store, a box with a retired key could claim a later show |
| [bug-an-overlay-restart-lost-every-vote](bug-an-overlay-restart-lost-every-vote.md) | A plant on overlays that was restarted whole had no quorum of voters |
| [bug-an-unmute-revived-an-old-mute](bug-an-unmute-revived-an-old-mute.md) | An unmute with no leader silenced the rack's other outputs |
| [bug-announcement-moves-a-playing-foreign-route](bug-announcement-moves-a-playing-foreign-route.md) | One SAP announcement moved a foreign route that was playing well |
| [bug-another-box-answers-for-a-removal](bug-another-box-answers-for-a-removal.md) | Another box that had its name answered for a removed receiver |
| [bug-another-show-blamed-the-controllers-cables](bug-another-show-blamed-the-controllers-cables.md) | A controller with another show's file or store blamed its own cables |
| [bug-another-shows-file-took-the-plant](bug-another-shows-file-took-the-plant.md) | An empty store with another show's file took over a deployed plant |
| [bug-any-local-user-unmuted-by-osc](bug-any-local-user-unmuted-by-osc.md) | Any user of the controller's machine could unmute by OSC |
| [bug-apply-acknowledged-on-a-full-disk](bug-apply-acknowledged-on-a-full-disk.md) | An apply was acknowledged though a node in reach could not save it |
| [bug-apply-cuts-an-idle-swap](bug-apply-cuts-an-idle-swap.md) | An apply removed an armed swap's stream without consent |
| [bug-apply-did-not-wait-for-the-first-source](bug-apply-did-not-wait-for-the-first-source.md) | An apply that took the crew's backup away was acknowledged while the route was silent |
| [bug-apply-drops-a-queued-save](bug-apply-drops-a-queued-save.md) | An apply made a receiver drop the whole of an earlier save |
| [bug-apply-gave-way-to-an-earlier-cue](bug-apply-gave-way-to-an-earlier-cue.md) | An apply gave way to an armed change whose time had passed |
| [bug-apply-lacks-its-routes](bug-apply-lacks-its-routes.md) | A file's routes never reached a receiver that was away while the store was lost |
| [bug-apply-refuses-a-file-that-needs-its-latency-option](bug-apply-refuses-a-file-that-needs-its-latency-option.md) | `show apply --latency-ms` refused the file that the plant was running |
| [bug-apply-retried-across-an-upgrade](bug-apply-retried-across-an-upgrade.md) | An apply that was retried across an upgrade was refused |
| [bug-apply-starves-a-slow-trunk](bug-apply-starves-a-slow-trunk.md) | An apply puts gaps in every route behind a slow trunk |
| [bug-apply-that-most-nodes-missed](bug-apply-that-most-nodes-missed.md) | An apply that most nodes had missed was acknowledged, and then lost with the store |
| [bug-apply-to-a-dark-plant-is-lost](bug-apply-to-a-dark-plant-is-lost.md) | An apply to a plant that is off is lost if the controller restarts |
| [bug-apply-waited-for-later-changes-of-latency](bug-apply-waited-for-later-changes-of-latency.md) | An apply waited for the changes of latency that followed it |
| [bug-apply-was-acknowledged-at-a-removed-rack](bug-apply-was-acknowledged-at-a-removed-rack.md) | An apply was acknowledged at a rack that had not heard of it, once a later apply removed that rack |
| [bug-armed-backup-fails-whole-when-narrowed](bug-armed-backup-fails-whole-when-narrowed.md) | An armed backup failed on all its outputs once its stream was narrowed |
| [bug-armed-delay-beside-another-edit-cuts-the-old-route](bug-armed-delay-beside-another-edit-cuts-the-old-route.md) | An armed delay cut the route under a swap if its request had another edit |
| [bug-armed-edit-ignores-its-if-version](bug-armed-edit-ignores-its-if-version.md) | An armed edit with `if_version` overwrote a later patch |
| [bug-armed-setting-of-a-removed-output](bug-armed-setting-of-a-removed-output.md) | An armed change was acknowledged though a version had removed an output that it was to set |
| [bug-away-for-three-key-changes](bug-away-for-three-key-changes.md) | A box that was away for three changes of keys had no time |
| [bug-backup-deposed-a-leader-on-software-stamps](bug-backup-deposed-a-leader-on-software-stamps.md) | On software stamps the backup deposed a healthy leader |
| [bug-backup-forgot-whose-label](bug-backup-forgot-whose-label.md) | A backup forgot that a label was the crew's |
| [bug-backup-ignores-a-missing-input](bug-backup-ignores-a-missing-input.md) | A backup source did not take over from a stream that lacked some inputs |
| [bug-backup-to-stdout-was-spoiled](bug-backup-to-stdout-was-spoiled.md) | A backup or an export to standard output had a sentence written into it |
| [bug-bad-stamps-hid-heat-from-the-bound](bug-bad-stamps-hid-heat-from-the-bound.md) | A burst of bad stamps hid heat from the bound |
| [bug-better-course-is-refused](bug-better-course-is-refused.md) | A node refused the better course that its neighbours had taken |
| [bug-blackout-fires-a-near-cue](bug-blackout-fires-a-near-cue.md) | A blackout just before a cue made it play, though its time never came |
| [bug-blackout-undoes-a-fired-cue](bug-blackout-undoes-a-fired-cue.md) | A blackout undid a cue that had switched, and its withdrawal named nobody |
| [bug-blank-rack-boots-first](bug-blank-rack-boots-first.md) | A blank rack that boots before its neighbours plays a muted output |
| [bug-blank-rack-withholds-its-backup](bug-blank-rack-withholds-its-backup.md) | A blank rack that was playing went silent in place of failing over |
| [bug-bound-short-at-a-takeover](bug-bound-short-at-a-takeover.md) | A bound in holdover fell short as a backup took over |
| [bug-burst-of-pictures-overflowed-a-buffer](bug-burst-of-pictures-overflowed-a-buffer.md) | An acknowledged route of video spoilt its neighbour's pictures |
| [bug-bursts-behind-a-slow-trunk-were-refused](bug-bursts-behind-a-slow-trunk-were-refused.md) | Bursts that a slow trunk spreads out were refused |
| [bug-busy-tap-never-plugged-in](bug-busy-tap-never-plugged-in.md) | A tap that was busy when first seen was never plugged in |
| [bug-camera-moved-another-pipelines-sound](bug-camera-moved-another-pipelines-sound.md) | A camera moved the sound of another pipeline |
| [bug-card-inputs-after-a-restart](bug-card-inputs-after-a-restart.md) | After an apply, a restart of a stage box put other microphones on its streams |
| [bug-card-inputs-from-an-edited-file](bug-card-inputs-from-an-edited-file.md) | A box with only an edited file takes its card's inputs in that file's order |
| [bug-catching-up-at-4-percent-is-silenced](bug-catching-up-at-4-percent-is-silenced.md) | An honest foreign sender that made up 300 ms at 4% was silenced |
| [bug-cautious-slew-outlived-its-cause](bug-cautious-slew-outlived-its-cause.md) | A cautious slew went on after the estimate had become good |
| [bug-check-blamed-a-lock-on-a-kept-pulse](bug-check-blamed-a-lock-on-a-kept-pulse.md) | The checker blamed a true lock on a pulse that a switch had kept |
| [bug-check-blames-a-box-that-another-nodes-box-displaced](bug-check-blames-a-box-that-another-nodes-box-displaced.md) | The checker blamed a box whose place went to another node's box |
| [bug-check-blames-a-replaced-box](bug-check-blames-a-replaced-box.md) | `check` held a replaced box to its spare's routes |
| [bug-check-blames-a-spare-on-other-cables](bug-check-blames-a-spare-on-other-cables.md) | The checker blames a spare that is on another node's cables |
| [bug-check-blames-a-split-before-an-armed-swap](bug-check-blames-a-split-before-an-armed-swap.md) | The checker blamed a route that was split just before an armed swap |
| [bug-check-blames-a-stock-hand-back](bug-check-blames-a-stock-hand-back.md) | The checker called a stock election's hand-back two leaders |
| [bug-check-blames-a-swap-with-a-spare](bug-check-blames-a-swap-with-a-spare.md) | The checker blamed a file that swapped a spare with another node's first box |
| [bug-check-blames-an-older-disks-routes](bug-check-blames-an-older-disks-routes.md) | The checker blamed the routes of an older disk that no controller could reach |
| [bug-check-blames-an-ordered-native-handover](bug-check-blames-an-ordered-native-handover.md) | The checker blames a handover that was ordered in a native rehearsal |
| [bug-check-blames-the-night-after-a-swap-of-boxes](bug-check-blames-the-night-after-a-swap-of-boxes.md) | The checker blames the night after two boxes changed places |
| [bug-check-calls-a-leaderless-mute-broken](bug-check-calls-a-leaderless-mute-broken.md) | `check` called a leaderless mute broken |
| [bug-check-excuses-a-box-that-leaves](bug-check-excuses-a-box-that-leaves.md) | `check` excused a box that gave up its place unasked |
| [bug-check-false-alarms](bug-check-false-alarms.md) | `corvane check` broke promises on right nights |
| [bug-check-forgets-a-second-leader-at-a-fault](bug-check-forgets-a-second-leader-at-a-fault.md) | The checker forgets a second leader if any fault comes while it leads |
| [bug-check-ignores-the-time-of-a-kept-cue](bug-check-ignores-the-time-of-a-kept-cue.md) | On a second night, `check` demanded nothing of an output with an armed change |
| [bug-check-is-slow-over-many-requests-in-doubt](bug-check-is-slow-over-many-requests-in-doubt.md) | The checker takes minutes over a night with many requests in doubt |
| [bug-check-lets-a-displaced-box-play-all-night](bug-check-lets-a-displaced-box-play-all-night.md) | The checker let a displaced box play on all night |
| [bug-check-lets-a-moved-box-forget-with-the-store](bug-check-lets-a-moved-box-forget-with-the-store.md) | The checker let a moved box forget its routes with the store |
| [bug-check-owes-moved-boxes-nothing-while-an-apply-is-pending](bug-check-owes-moved-boxes-nothing-while-an-apply-is-pending.md) | The checker owed moved boxes nothing while the apply was pending |
| [bug-check-owes-nothing-to-a-spare-that-is-carried-home](bug-check-owes-nothing-to-a-spare-that-is-carried-home.md) | The checker owes nothing to a spare that is carried to its place's own cables |
| [bug-check-owes-swapped-boxes-nothing](bug-check-owes-swapped-boxes-nothing.md) | The checker owes two boxes nothing once they have changed places |
| [bug-check-passed-four-bad-nights](bug-check-passed-four-bad-nights.md) | `corvane check` passed four kinds of bad night |
| [bug-check-passes-a-forced-time](bug-check-passes-a-forced-time.md) | `corvane check` passed a plant that a grandmaster had left unlocked all night |
| [bug-check-passes-requests-out-of-turn](bug-check-passes-requests-out-of-turn.md) | `corvane check` passed requests that were taken out of turn, taken twice, or read by the wrong names |
| [bug-check-takes-a-late-apply-for-an-old-show](bug-check-takes-a-late-apply-for-an-old-show.md) | The checker took a late copy of an apply for a return to an old show |
| [bug-check-takes-a-latency-from-an-old-disk](bug-check-takes-a-latency-from-an-old-disk.md) | The checker took the show's latency from a disk that the plant did not follow |
| [bug-check-took-any-second-leader-for-a-hand-back](bug-check-took-any-second-leader-for-a-hand-back.md) | The checker took any second leader for a stock election's hand-back |
| [bug-checker-drops-an-armed-delays-route](bug-checker-drops-an-armed-delays-route.md) | The checker called a route wrong that an armed delay had rightly kept |
| [bug-checker-gives-a-waiting-recall-a-later-scene](bug-checker-gives-a-waiting-recall-a-later-scene.md) | The checker expected a waiting recall to play a later save of its scene |
| [bug-checker-ignores-a-pending-show](bug-checker-ignores-a-pending-show.md) | The checker blamed a receiver whose controller was waiting for a pending apply |
| [bug-checker-read-a-name-by-the-other-side-of-a-fork](bug-checker-read-a-name-by-the-other-side-of-a-fork.md) | The checker read a name by the other side of a fork |
| [bug-command-followed-a-standby-back-to-itself](bug-command-followed-a-standby-back-to-itself.md) | A command followed a standby's redirection back to that standby |
| [bug-command-never-asked-the-named-leader](bug-command-never-asked-the-named-leader.md) | A command never asked a leader that `--controller` named |
| [bug-command-with-an-id-sends-no-ticket](bug-command-with-an-id-sends-no-ticket.md) | A command with `--id` sent no ticket |
| [bug-common-course-parts-sound-neighbours](bug-common-course-parts-sound-neighbours.md) | The common course parted neighbours that a sound path joined |
| [bug-consent-undoes-a-later-version](bug-consent-undoes-a-later-version.md) | An apply made by consent undid an acknowledged version |
| [bug-console-consent-covers-unlisted-routes](bug-console-consent-covers-unlisted-routes.md) | A yes to one listed route removed others too |
| [bug-console-earlier-change-lands-last](bug-console-earlier-change-lands-last.md) | A console's earlier change overwrote its later one |
| [bug-console-keeps-an-old-time-of-day](bug-console-keeps-an-old-time-of-day.md) | The console kept its old time of day when the leader's timescale changed |
| [bug-console-recall-overtaken-by-later-patch](bug-console-recall-overtaken-by-later-patch.md) | The console sent a recall after a change that was made later |
| [bug-console-repatch-undoes-its-own-delay](bug-console-repatch-undoes-its-own-delay.md) | The console's repatch took back a delay that the same tab had just set |
| [bug-console-replaces-another-node](bug-console-replaces-another-node.md) | The console could choose another node for a spare to replace |
| [bug-console-undo-overwrites-a-later-delay](bug-console-undo-overwrites-a-later-delay.md) | Undo put back a delay that had been changed since |
| [bug-console-undo-patches-a-namesake](bug-console-undo-patches-a-namesake.md) | The console's Undo patched another stream that had been given the name |
| [bug-console-undo-removes-a-later-route](bug-console-undo-removes-a-later-route.md) | The console's Undo removed a colleague's later route |
| [bug-console-undo-takes-back-earlier-change](bug-console-undo-takes-back-earlier-change.md) | The console's Undo took back the change before the latest |
| [bug-control-traffic-starved-a-trunk](bug-control-traffic-starved-a-trunk.md) | Control traffic starved the audio on a shared trunk |
| [bug-controllers-own-trunk-is-not-paced](bug-controllers-own-trunk-is-not-paced.md) | Tables starve the trunk that the controller itself is behind |
| [bug-copy-voted-among-many-voters](bug-copy-voted-among-many-voters.md) | With over 16 voters, a copy of one voted too (partly open) |
| [bug-course-kept-from-an-earlier-leader](bug-course-kept-from-an-earlier-leader.md) | A device kept to an earlier leader's course, and echoed beside its neighbours |
| [bug-cue-is-37-s-late](bug-cue-is-37-s-late.md) | A cue fired 37 s late under a leader that serves UTC |
| [bug-cut-cable-has-no-foreign-victims](bug-cut-cable-has-no-foreign-victims.md) | A receiver's cut cable was said to carry no route, though it played a foreign stream |
| [bug-dead-input-card-is-protected](bug-dead-input-card-is-protected.md) | A sender whose sound server had died sent silence, and the show was protected |
| [bug-deaf-receiver-is-protected](bug-deaf-receiver-is-protected.md) | A receiver that could not hear the controller was protected while it was silent |
| [bug-deck-that-missed-a-jump-stops-the-others](bug-deck-that-missed-a-jump-stops-the-others.md) | A sender that missed a jump of show time stops or moves the others' files |
| [bug-declaration-came-back-from-an-older-disk](bug-declaration-came-back-from-an-older-disk.md) | A `declare-off` outlived the voters' return, by way of an older disk |
| [bug-declaration-handed-to-a-restarted-part](bug-declaration-handed-to-a-restarted-part.md) | A box handed an old `declare-off` to a part that had restarted |
| [bug-declaration-lapses-before-the-first-device](bug-declaration-lapses-before-the-first-device.md) | A `declare-off` lapsed while no device was on |
| [bug-delay-acts-on-a-later-route](bug-delay-acts-on-a-later-route.md) | A delay was given to the route that a later apply put on its output |
| [bug-delay-hides-under-kernel-stamps](bug-delay-hides-under-kernel-stamps.md) | A delay one way hid in what a quick kernel left of its allowance |
| [bug-delay-reqs-and-the-cameras-grid](bug-delay-reqs-and-the-cameras-grid.md) | Delay_Reqs come too fast, and a renumbered camera leaves the grid |
| [bug-delay-turns-after-a-ramp](bug-delay-turns-after-a-ramp.md) | A delay that turns after a ramp gives a false lock |
| [bug-deploy-again-destroys-a-changed-key](bug-deploy-again-destroys-a-changed-key.md) | Deploying again overwrote the only copy of the keys in use |
| [bug-deploy-guesses-at-former-names](bug-deploy-guesses-at-former-names.md) | With no list of former names, `deploy` could give a rack another's box |
| [bug-deploy-leaves-etcd-open](bug-deploy-leaves-etcd-open.md) | Anyone who reached a deployed etcd could patch the show |
| [bug-deploy-put-two-grandmasters-together](bug-deploy-put-two-grandmasters-together.md) | `deploy` put both grandmasters on one machine |
| [bug-deploy-reuses-a-boxs-name](bug-deploy-reuses-a-boxs-name.md) | Deploy gave a new rack the name and key of a renamed rack's box |
| [bug-deploy-sends-tokens-in-the-clear](bug-deploy-sends-tokens-in-the-clear.md) | Tokens crossed the network in the clear |
| [bug-deploy-swapped-two-renamed-racks](bug-deploy-swapped-two-renamed-racks.md) | `deploy` swapped two racks that had swapped names |
| [bug-deposed-controller-answered-stale](bug-deposed-controller-answered-stale.md) | A controller that had been cut off gave old scenes, exports and backups with no warning |
| [bug-doubt-of-a-file-is-forgotten](bug-doubt-of-a-file-is-forgotten.md) | A receiver forgot that its file's stream was another, and played it |
| [bug-draft-wins-by-reporting-first](bug-draft-wins-by-reporting-first.md) | A draft replaced the show because its nodes reported first |
| [bug-dropped-apply-acknowledged-with-a-spare](bug-dropped-apply-acknowledged-with-a-spare.md) | An apply that had been dropped was acknowledged, because a spare's followed it |
| [bug-earlier-recall-undoes-a-later-apply](bug-earlier-recall-undoes-a-later-apply.md) | A change that was about to switch undid a later apply, backup or setting |
| [bug-earlier-switches-gave-a-false-lock](bug-earlier-switches-gave-a-false-lock.md) | Switches of the earlier build gave a new device a false lock |
| [bug-edit-of-a-wavs-unread-part-plays](bug-edit-of-a-wavs-unread-part-plays.md) | An edit of a long WAV plays, if its sender has yet to read that part |
| [bug-edits-of-lasting-keys-are-ignored](bug-edits-of-lasting-keys-are-ignored.md) | Edits of `voter`, `voters`, `id`, `group` and a rehearsal's `wav` were acknowledged and ignored |
| [bug-emergency-replace-needs-both-networks](bug-emergency-replace-needs-both-networks.md) | `box replace --emergency` never ended while one network was down |
| [bug-empty-disk-sounds-a-muted-output](bug-empty-disk-sounds-a-muted-output.md) | A muted rack sounded at full level after it lost its disk |
| [bug-empty-reply-is-read](bug-empty-reply-is-read.md) | The controller read the first receiver of a reply that had none |
| [bug-equal-latencies-retry-refused](bug-equal-latencies-retry-refused.md) | The retry of an apply was refused across an upgrade, if the file's two latencies were equal |
| [bug-etcd-and-debians-hosts-file](bug-etcd-and-debians-hosts-file.md) | etcd never started beside Debian's usual /etc/hosts |
| [bug-etcd-history-fills-its-quota](bug-etcd-history-fills-its-quota.md) | Large scenes filled etcd's quota with history |
| [bug-export-clashes-with-a-foreign-route](bug-export-clashes-with-a-foreign-route.md) | An export did not load after an apply had taken a foreign stream's name or group |
| [bug-export-destroyed-the-earlier-file](bug-export-destroyed-the-earlier-file.md) | `route export FILE` on a full disk destroyed the earlier export |
| [bug-export-forgot-a-twice-renamed-box](bug-export-forgot-a-twice-renamed-box.md) | An export forgot the box of a node that was renamed twice |
| [bug-export-has-a-pending-route](bug-export-has-a-pending-route.md) | The export gave a pending route as the live patch |
| [bug-export-loses-a-routes-leg](bug-export-loses-a-routes-leg.md) | An export with an NMOS route on one leg could not be applied |
| [bug-export-to-a-full-disk](bug-export-to-a-full-disk.md) | `route export` aborted when its output could not be written |
| [bug-exports-starve-an-apply](bug-exports-starve-an-apply.md) | A viewer's exports had every apply turned away |
| [bug-failover-is-forgotten-with-no-controller](bug-failover-is-forgotten-with-no-controller.md) | In a show with no controller, a restart put a rack back on its first source |
| [bug-fake-clock-runs-ahead](bug-fake-clock-runs-ahead.md) | The fake clock could run on while a thread still had work |
| [bug-false-rate-outlasts-a-turning-delay](bug-false-rate-outlasts-a-turning-delay.md) | A false lock just after a delay that had changed direction |
| [bug-file-island-echoed-in-holdover](bug-file-island-echoed-in-holdover.md) | An island on a file with other voters echoed the locked half, unmarked |
| [bug-file-route-plays-between-settings-and-table](bug-file-route-plays-between-settings-and-table.md) | A file's route played the wrong stream between a controller's settings and its table |
| [bug-fileless-boxes-voted-for-the-wrong-show](bug-fileless-boxes-voted-for-the-wrong-show.md) | Boxes with no file outvoted those that had the right one |
| [bug-finished-removal-comes-back](bug-finished-removal-comes-back.md) | A removal that had ended took its room again after a lost store |
| [bug-fired-cue-drops-a-recovered-apply](bug-fired-cue-drops-a-recovered-apply.md) | A cue that fell due made a receiver miss an apply, after a lost store |
| [bug-fired-cue-overwrites-a-later-patch](bug-fired-cue-overwrites-a-later-patch.md) | An armed change that had switched overwrote a later patch |
| [bug-firefox-refused-the-plants-certificate](bug-firefox-refused-the-plants-certificate.md) | Firefox refused the plant's certificate |
| [bug-first-exchange-after-a-gap-was-believed](bug-first-exchange-after-a-gap-was-believed.md) | The first exchange after a gap was believed |
| [bug-first-file-without-a-copy](bug-first-file-without-a-copy.md) | An empty store waited for ever for a copy that no node has |
| [bug-first-gaps-miss-the-verdict](bug-first-gaps-miss-the-verdict.md) | Gaps in a route's first second never reached the verdict |
| [bug-first-lock-flickers](bug-first-lock-flickers.md) | A first lock was lost again within a pulse |
| [bug-first-lock-late-under-noise](bug-first-lock-late-under-noise.md) | Under undeclared noise the first lock came 0.75 s later |
| [bug-first-night-stays-in-holdover](bug-first-night-stays-in-holdover.md) | A first night with the controller and one device off never locked |
| [bug-first-sound-skips-the-agreement](bug-first-sound-skips-the-agreement.md) | Outputs began apart when a poor grandmaster was first reached |
| [bug-first-wait-not-noticed-before-a-kill](bug-first-wait-not-noticed-before-a-kill.md) | A route's first wait was not reported if the power went just after it |
| [bug-forced-apply-rested-on-the-store](bug-forced-apply-rested-on-the-store.md) | An apply with `--switched-off` was acknowledged though only the store had it, and forked the show |
| [bug-forced-apply-was-held-back](bug-forced-apply-was-held-back.md) | An apply with `--switched-off` reached a healthy plant late |
| [bug-foreign-hiccup-fails-the-show](bug-foreign-hiccup-fails-the-show.md) | One hiccup of a foreign sender left the show failing |
| [bug-foreign-move-has-no-mark](bug-foreign-move-has-no-mark.md) | A foreign sender that moved its offset a little played early or late with no mark (a limit) |
| [bug-foreign-near-offset-never-followed](bug-foreign-near-offset-never-followed.md) | A foreign sender that restarted with an offset under 1 s away was never followed |
| [bug-foreign-never-returns-to-its-own-offset](bug-foreign-never-returns-to-its-own-offset.md) | A receiver that had followed a near offset never went back to its route's own |
| [bug-foreign-rate-found-late-or-never](bug-foreign-rate-found-late-or-never.md) | A foreign sender at another rate sounded for 2 s, or for ever if it was under 40% fast |
| [bug-foreign-sdp-plays-own-stream](bug-foreign-sdp-plays-own-stream.md) | Somebody else's SDP on one of the show's groups played the show's stream |
| [bug-foreign-sender-at-44k-plays-sharp](bug-foreign-sender-at-44k-plays-sharp.md) | A foreign sender that restarted at 44.1 kHz was played 8.8% sharp |
| [bug-foreign-stream-loses-100-ms](bug-foreign-stream-loses-100-ms.md) | A foreign stream lost 100 ms though a network delivered it |
| [bug-foreign-streams-slower-leg-slips](bug-foreign-streams-slower-leg-slips.md) | The slower leg of a foreign stream slipped |
| [bug-forged-copy-raised-no-alarm](bug-forged-copy-raised-no-alarm.md) | A forged or replayed packet was played, and nothing said so |
| [bug-forgotten-recall-runs-at-a-new-rack](bug-forgotten-recall-runs-at-a-new-rack.md) | A recall that one receiver had forgotten ran again at a new one |
| [bug-fork-export-lacked-its-patch](bug-fork-export-lacked-its-patch.md) | The export of a fork lacked the routes that had been patched by hand |
| [bug-four-silences-went-unreported](bug-four-silences-went-unreported.md) | Four kinds of short silence went unreported, and one packet was reported for nothing |
| [bug-fresh-file-silenced-a-route-under-a-pending-patch](bug-fresh-file-silenced-a-route-under-a-pending-patch.md) | A fresh sheet or backup made "no change", and silenced the PA |
| [bug-fresh-key-file-shut-out-a-returning-box](bug-fresh-key-file-shut-out-a-returning-box.md) | A grandmaster with a fresh key file gave no time to a box that had been away |
| [bug-frozen-route-hides-its-wait](bug-frozen-route-hides-its-wait.md) | A route that was frozen before its first packet left the freeze unreported |
| [bug-full-audio-packet-stops-its-sender](bug-full-audio-packet-stops-its-sender.md) | A sender of full audio packets stopped when the latency changed |
| [bug-full-disk-drops-gaps-from-the-show-log](bug-full-disk-drops-gaps-from-the-show-log.md) | The show log lost what happened while its disk was full |
| [bug-full-disks-held-up-files](bug-full-disks-held-up-files.md) | A rack's full disk held up every sheet with a label, and the controller's was blamed on a rack |
| [bug-full-store-unmutes-a-blank-rack](bug-full-store-unmutes-a-blank-rack.md) | A full store let a rack with an empty disk sound a muted output |
| [bug-gap-reports-died-with-the-power](bug-gap-reports-died-with-the-power.md) | Gaps that a device had reported never reached the show log |
| [bug-gentle-slew-after-two-times-meet](bug-gentle-slew-after-two-times-meet.md) | A gentle slew parted outputs when two times met |
| [bug-going-back-replays-the-journal](bug-going-back-replays-the-journal.md) | Going back to 0.1.0 failed after an unclean stop |
| [bug-good-backup-was-refused](bug-good-backup-was-refused.md) | A good backup was refused, with advice to edit it |
| [bug-gst-sink-dies-though-its-stream-remains](bug-gst-sink-dies-though-its-stream-remains.md) | A GStreamer sink ended its pipeline though the show still had its stream |
| [bug-gstreamer-clips-a-cue](bug-gstreamer-clips-a-cue.md) | A GStreamer cue lost its start |
| [bug-gstreamer-moves-sound](bug-gstreamer-moves-sound.md) | GStreamer's elements moved sound, and stretched pictures |
| [bug-guessing-grandmaster-parts-outputs](bug-guessing-grandmaster-parts-outputs.md) | A grandmaster that led with a guess put outputs apart |
| [bug-half-done-restore-never-ended](bug-half-done-restore-never-ended.md) | A restore or a sheet stayed half done, with no outcome; or was acknowledged without its labels |
| [bug-half-done-sheet-had-two-outcomes](bug-half-done-sheet-had-two-outcomes.md) | A half-done sheet was `superseded` to its client, and `refused` to whoever looked it up |
| [bug-heat-hides-a-turning-delay](bug-heat-hides-a-turning-delay.md) | Heat can hide a delay that changes direction (a limit) |
| [bug-histories-that-numbers-cannot-order](bug-histories-that-numbers-cannot-order.md) | Of two histories the older won, because it had the higher number or was heard first |
| [bug-id-in-use-refusal-plays-later](bug-id-in-use-refusal-plays-later.md) | A patch that was refused because a waiting refusal had its id played later |
| [bug-idle-rack-silences-a-late-program](bug-idle-rack-silences-a-late-program.md) | An idle rack with a short latency silenced a late program everywhere |
| [bug-if-version-0-was-ignored](bug-if-version-0-was-ignored.md) | An apply with `if_version: 0` was never refused |
| [bug-ignored-box-line-undoes-a-replacement](bug-ignored-box-line-undoes-a-replacement.md) | A `box` line threw out a running box |
| [bug-inactive-leg-is-awaited](bug-inactive-leg-is-awaited.md) | A route waited for ever for a leg that its sender had turned off |
| [bug-inactive-leg-stopped-every-backup](bug-inactive-leg-stopped-every-backup.md) | A foreign route with an inactive leg stopped every backup |
| [bug-island-confirmed-by-switches](bug-island-confirmed-by-switches.md) | Switches confirmed a file's voters for good, and a missing switch cost a first night its lock |
| [bug-island-forgets-its-rival](bug-island-forgets-its-rival.md) | An island forgot its rival when its leader was sent the show |
| [bug-island-with-every-device-of-its-file](bug-island-with-every-device-of-its-file.md) | An island that had every device of an earlier file locked by itself |
| [bug-island-with-only-a-file](bug-island-with-only-a-file.md) | An island that restarted from an earlier file locked by itself |
| [bug-islands-behind-stock-switches](bug-islands-behind-stock-switches.md) | Behind other makers' boundary clocks, two islands both said locked |
| [bug-jack-misjudges-the-crews-patch](bug-jack-misjudges-the-crews-patch.md) | Under JACK, a parted output sounded again, and a recorder passed for the card |
| [bug-jack-missing-port-is-protected](bug-jack-missing-port-is-protected.md) | An output with no JACK port was silent, and protected |
| [bug-jack-waits-for-a-replaced-card](bug-jack-waits-for-a-replaced-card.md) | Under JACK, a device went on waiting for a card that the crew had replaced |
| [bug-jump-silences-playing-files](bug-jump-silences-playing-files.md) | A jump of show time silenced files that were playing |
| [bug-keep-and-the-losing-sides-spare](bug-keep-and-the-losing-sides-spare.md) | `show keep` was refused if only the losing side had placed a spare |
| [bug-keep-dropped-waiting-mutes](bug-keep-dropped-waiting-mutes.md) | `show keep` dropped the mutes and withdrawals that waited for it |
| [bug-keep-overwrote-live-routes](bug-keep-overwrote-live-routes.md) | `show keep` overwrote acknowledged routes |
| [bug-key-change-through-a-link](bug-key-change-through-a-link.md) | A change of keys through a symbolic link left the real file as it was |
| [bug-key-change-waits-for-silent-switches](bug-key-change-waits-for-silent-switches.md) | A change of keys never ended in a show with transparent switches |
| [bug-key-tls-replaced-a-key-in-use](bug-key-tls-replaced-a-key-in-use.md) | `key tls` for a second controller replaced the first one's key |
| [bug-keys-withheld-for-good](bug-keys-withheld-for-good.md) | A controller withheld new keys for good, and the plant had no time |
| [bug-label-kept-a-starting-rack-silent](bug-label-kept-a-starting-rack-silent.md) | A version of the show that waited behind scenes kept a starting rack silent |
| [bug-laboratory-misreads-an-applied-file](bug-laboratory-misreads-an-applied-file.md) | The laboratory called right sound wrong, after a refused apply |
| [bug-large-backup-was-refused](bug-large-backup-was-refused.md) | A large plant's backup could not be restored |
| [bug-late-apply-removed-an-acknowledged-route](bug-late-apply-removed-an-acknowledged-route.md) | An apply that was completed late removed a route that had been acknowledged since |
| [bug-late-copy-of-a-save-is-superseded-after-a-restart](bug-late-copy-of-a-save-is-superseded-after-a-restart.md) | A late copy of an acknowledged save is superseded after a restart |
| [bug-late-leg-refused-after-a-burst](bug-late-leg-refused-after-a-burst.md) | A leg that came late was refused for 200 ms or more, while the other lost bursts |
| [bug-late-leg-was-refused](bug-late-leg-was-refused.md) | A leg that came late was refused under loss in turns |
| [bug-late-output-behind-a-delay](bug-late-output-behind-a-delay.md) | A late output echoed for as long as its packets were slow by just its lateness |
| [bug-late-pledge-outlasts-a-handover](bug-late-pledge-outlasts-a-handover.md) | A late pledge cost the lock at the next handover |
| [bug-late-recall-while-its-keepers-are-away](bug-late-recall-while-its-keepers-are-away.md) | A late copy of an acknowledged recall ran again, if most keepers of its mark had been away |
| [bug-late-receiver-keeps-a-near-offset](bug-late-receiver-keeps-a-near-offset.md) | A receiver that came late played a foreign stream 150 ms behind the others |
| [bug-late-scene-request-ran-at-a-new-rack](bug-late-scene-request-ran-at-a-new-rack.md) | A script's late recall or deletion ran at a rack that had joined the scene since |
| [bug-latency-change-costs-a-foreign-packet](bug-latency-change-costs-a-foreign-packet.md) | A change of latency cost a foreign stream one packet |
| [bug-latency-option-reached-real-gear](bug-latency-option-reached-real-gear.md) | A rehearsal's `--latency-ms` reached real gear and the export |
| [bug-leader-missed-a-takeover](bug-leader-missed-a-takeover.md) | A controller that had been cut off undid what its standby had acknowledged |
| [bug-leader-was-stale-beyond-a-split](bug-leader-was-stale-beyond-a-split.md) | A leader listed a rack as confirmed while another controller was patching it |
| [bug-leaderless-mute-was-lifted](bug-leaderless-mute-was-lifted.md) | A mute that was given with no leader was lifted, or missed outputs |
| [bug-level-rises-over-a-lost-source](bug-level-rises-over-a-lost-source.md) | A muted source was heard, because its output's level rose while it was still playing out |
| [bug-listed-voters-ignored](bug-listed-voters-ignored.md) | An apply acknowledged a listing's voters, and ignored them |
| [bug-listen-has-a-hole-after-a-longer-latency](bug-listen-has-a-hole-after-a-longer-latency.md) | After a device's latency was raised, a long stall left a hole in `--listen` |
| [bug-listing-to-a-full-disk](bug-listing-to-a-full-disk.md) | A short listing was lost with exit code 0 |
| [bug-live-routes-outgrow-the-latency-budget](bug-live-routes-outgrow-the-latency-budget.md) | Live routes can outgrow the latency budget |
| [bug-local-users-trusted-each-other](bug-local-users-trusted-each-other.md) | Any local user could patch, and could receive root's commands |
| [bug-lock-flickers-at-the-limit](bug-lock-flickers-at-the-limit.md) | A lock whose bound was at the limit flickered eight times a second, for good |
| [bug-log-and-status-hid-a-waiting-restore](bug-log-and-status-hid-a-waiting-restore.md) | The log and the status hid what a restore had come to |
| [bug-lone-controller-listed-its-file](bug-lone-controller-listed-its-file.md) | A controller with an empty store gave its file as the show, and did not say what it waited for |
| [bug-long-cue-list-after-a-blackout](bug-long-cue-list-after-a-blackout.md) | After a blackout, an old cue of a long list came back over the last |
| [bug-long-delay-on-one-leg-costs-the-lock](bug-long-delay-on-one-leg-costs-the-lock.md) | A delay of 50 ms on one leg cost the lock over the other, for good |
| [bug-long-foreign-packets-never-acknowledged](bug-long-foreign-packets-never-acknowledged.md) | A foreign stream with long packets was never acknowledged |
| [bug-long-lockstep-latency-spoils-the-export](bug-long-lockstep-latency-spoils-the-export.md) | A latency above `rehearsal_latency` spoilt the export |
| [bug-long-open-request-runs-twice](bug-long-open-request-runs-twice.md) | A request that had been open for long ran twice |
| [bug-long-tables-starve-a-slow-trunk](bug-long-tables-starve-a-slow-trunk.md) | Long tables put gaps in every route behind a slow trunk |
| [bug-longer-claim-moves-a-figure](bug-longer-claim-moves-a-figure.md) | Four more bytes in a claim failed two tests of the filters |
| [bug-longer-headers-overfilled-a-link](bug-longer-headers-overfilled-a-link.md) | Longer headers overfilled a link that admission had accepted |
| [bug-lost-store-lists-nothing](bug-lost-store-lists-nothing.md) | After a lost store, scenes, armed changes and routes were listed as not there |
| [bug-lost-store-overloads-a-trunk](bug-lost-store-overloads-a-trunk.md) | After a lost store, a patch can overload a trunk that an unheard receiver is using |
| [bug-lucky-filter-behind-a-long-trunk](bug-lucky-filter-behind-a-long-trunk.md) | The `lucky` filter gave no lock behind a long transparent trunk, and a false one under bad stamps |
| [bug-making-a-rack-a-grandmaster-unmuted-it](bug-making-a-rack-a-grandmaster-unmuted-it.md) | Making a rack a grandmaster unmuted it |
| [bug-mean-of-two-paths-widens-the-bound](bug-mean-of-two-paths-widens-the-bound.md) | Averaging two good paths widened the bound, and cost a long chain its lock |
| [bug-misread-sound-files](bug-misread-sound-files.md) | Some sound files played as noise, or ended early |
| [bug-missed-latency-echoes-for-ever](bug-missed-latency-echoes-for-ever.md) | A rack that missed a change of latency echoed until a controller told it |
| [bug-missing-input-is-sent-as-silence](bug-missing-input-is-sent-as-silence.md) | An input that the card lacked was sent as silence |
| [bug-missing-wav-stopped-every-node](bug-missing-wav-stopped-every-node.md) | A missing WAV stopped every node that had the show file |
| [bug-moved-stream-vanishes-from-the-nmos-registry](bug-moved-stream-vanishes-from-the-nmos-registry.md) | A stream that moved to another device vanished from the NMOS registry |
| [bug-mp3-in-a-wav-was-silent](bug-mp3-in-a-wav-was-silent.md) | An MP3 within a WAV, or a cut FLAC, passed the plan and was silent |
| [bug-mp3s-stuttered-or-ended-early](bug-mp3s-stuttered-or-ended-early.md) | MP3s stuttered, ended early, or were refused |
| [bug-muted-output-pops](bug-muted-output-pops.md) | A muted output sounded for 10 ms when its card returned |
| [bug-muted-tail-sounded-on-an-output-added-again](bug-muted-tail-sounded-on-an-output-added-again.md) | A muted tail sounded on an output that was removed and added again |
| [bug-namesake-disk-replaces-the-show](bug-namesake-disk-replaces-the-show.md) | After a lost store, one disk from another show of the same name replaced the plant's show |
| [bug-narrowed-save-becomes-superseded](bug-narrowed-save-becomes-superseded.md) | An acknowledged save became superseded after three lost stores |
| [bug-narrower-backup-strips-a-scene](bug-narrower-backup-strips-a-scene.md) | A narrower backup source left a scene's whole route without one |
| [bug-native-tests-fail-on-a-starved-sender](bug-native-tests-fail-on-a-starved-sender.md) | Two tests of native nodes failed when the host starved their sender |
| [bug-native-trunk-flap-cost-packets](bug-native-trunk-flap-cost-packets.md) | Native nodes lost packets after a trunk's carrier had returned |
| [bug-neighbours-echo-behind-transparent-switches](bug-neighbours-echo-behind-transparent-switches.md) | Neighbours on a transparent switch echoed when its trunk was faulty |
| [bug-neighbours-leave-outlasts-a-silent-cut](bug-neighbours-leave-outlasts-a-silent-cut.md) | A neighbour's leave makes a silent cut last longer |
| [bug-network-test-missed-a-blocked-ptp-port](bug-network-test-missed-a-blocked-ptp-port.md) | `network-test` passed a network that blocked one of PTP's ports |
| [bug-network-test-tried-ptp-one-way](bug-network-test-tried-ptp-one-way.md) | `network-test` passed a network that carries PTP one way only |
| [bug-new-delay-supersedes-a-pending-patch](bug-new-delay-supersedes-a-pending-patch.md) | A device's new delay ended a waiting patch as superseded |
| [bug-new-device-delay-misses-live-routes](bug-new-device-delay-misses-live-routes.md) | A device's new delay missed the crew's routes |
| [bug-new-domain-steps-every-clock](bug-new-domain-steps-every-clock.md) | A new `ptp_domain` stepped every clock, and left a silence that was not reported |
| [bug-new-election-steps-every-clock](bug-new-election-steps-every-clock.md) | A new `election` stepped every clock, and left a silence that was not reported |
| [bug-new-etcd-member-lost-its-architecture](bug-new-etcd-member-lost-its-architecture.md) | A new member of etcd was started without `ETCD_UNSUPPORTED_ARCH` |
| [bug-new-key-file-revived-a-retired-key](bug-new-key-file-revived-a-retired-key.md) | A new key file gave a box a retired key again |
| [bug-new-keys-wait-for-an-absent-node](bug-new-keys-wait-for-an-absent-node.md) | A device that had lost its keys was silent for 1.2 s after each start of the controller |
| [bug-new-leader-gave-a-rack-no-key](bug-new-leader-gave-a-rack-no-key.md) | A new leader never gave the key to a rack that had missed a retirement |
| [bug-new-receiver-waited-for-a-renumbering](bug-new-receiver-waited-for-a-renumbering.md) | A receiver that was renumbered as it started stayed silent for 675 ms |
| [bug-new-route-had-a-dropped-routes-delay](bug-new-route-had-a-dropped-routes-delay.md) | A file's new route played with the delay of a route that an earlier file had dropped |
| [bug-new-stream-takes-a-second-uid](bug-new-stream-takes-a-second-uid.md) | A file that kept its `was` sent a new stream in place of one that had been added again |
| [bug-new-venue-forgets-a-watched-delay](bug-new-venue-forgets-a-watched-delay.md) | A new venue cost the lock under a delay both ways |
| [bug-nmos-activation-drops-neighbours-delay](bug-nmos-activation-drops-neighbours-delay.md) | An NMOS activation of a stereo stream took the crew's delay off its second output |
| [bug-nmos-activation-lost-to-earlier-cue](bug-nmos-activation-lost-to-earlier-cue.md) | A scheduled NMOS activation gave way to a cue that had fired before it |
| [bug-nmos-activation-lost-when-stream-moves](bug-nmos-activation-lost-when-stream-moves.md) | A scheduled NMOS activation was lost when an apply moved its stream |
| [bug-nmos-activation-lost-with-the-lead](bug-nmos-activation-lost-with-the-lead.md) | Scheduled NMOS activations were lost when etcd paused as they fell due |
| [bug-nmos-activation-undoes-a-late-delay](bug-nmos-activation-undoes-a-late-delay.md) | A scheduled NMOS activation undid a delay that was set in its last second |
| [bug-nmos-active-names-the-old-sender](bug-nmos-active-names-the-old-sender.md) | `/active` and IS-04 named the sender that had played before |
| [bug-nmos-and-backup-sources](bug-nmos-and-backup-sources.md) | NMOS dropped backup sources, named a dead sender, and never heard blue |
| [bug-nmos-big-salvo-splits](bug-nmos-big-salvo-splits.md) | A big NMOS salvo switched over half a second |
| [bug-nmos-cancelled-activation-fires](bug-nmos-cancelled-activation-fires.md) | An NMOS activation fired after its cancellation was answered 200 |
| [bug-nmos-cancelled-after-restart-fires](bug-nmos-cancelled-after-restart-fires.md) | An NMOS cancellation was confirmed after a restart, and the activation fired |
| [bug-nmos-confirms-what-is-not-saved](bug-nmos-confirms-what-is-not-saved.md) | NMOS answered 200 for an activation that no disk had |
| [bug-nmos-delay-follow-up-overrides-a-later-cue](bug-nmos-delay-follow-up-overrides-a-later-cue.md) | A delay in an NMOS activation's last second made it overrule a later cue |
| [bug-nmos-disabling-leaves-a-channel](bug-nmos-disabling-leaves-a-channel.md) | A scheduled NMOS disabling left the right channel playing |
| [bug-nmos-drops-delay-on-second-output](bug-nmos-drops-delay-on-second-output.md) | An NMOS activation dropped the crew's delay on a route's second output |
| [bug-nmos-early-cues-refuse-a-patch](bug-nmos-early-cues-refuse-a-patch.md) | NMOS activations that were an hour ahead refused a live patch |
| [bug-nmos-enable-loses-the-crews-route](bug-nmos-enable-loses-the-crews-route.md) | Disabling and enabling an NMOS receiver lost the crew's delay and channel |
| [bug-nmos-gave-a-wrong-source-port](bug-nmos-gave-a-wrong-source-port.md) | NMOS gave a native sender's port as 5004, and its packets came from another |
| [bug-nmos-moved-stream-cannot-be-enabled-again](bug-nmos-moved-stream-cannot-be-enabled-again.md) | A receiver whose activation had followed a moved stream could not be enabled again |
| [bug-nmos-narrower-stream-leaves-the-old-one-sounding](bug-nmos-narrower-stream-leaves-the-old-one-sounding.md) | An NMOS receiver that went from 8 channels to 2 left outputs 3 to 8 sounding |
| [bug-nmos-narrower-stream-removed-the-crews-route](bug-nmos-narrower-stream-removed-the-crews-route.md) | A narrower NMOS stream removed a route of the crew's |
| [bug-nmos-narrower-stream-still-left-the-old](bug-nmos-narrower-stream-still-left-the-old.md) | A narrower NMOS stream left the old one sounding beyond a patch, or after an apply |
| [bug-nmos-new-stereo-sdp-played-mono](bug-nmos-new-stereo-sdp-played-mono.md) | A stream that was made stereo while its NMOS receiver was disabled played mono |
| [bug-nmos-old-sdp-describes-a-new-group](bug-nmos-old-sdp-describes-a-new-group.md) | An old SDP was taken to describe another sender's groups |
| [bug-nmos-old-staged-after-leading-again](bug-nmos-old-staged-after-leading-again.md) | A controller that led again had its old NMOS `/staged` |
| [bug-nmos-overdue-activations-out-of-order](bug-nmos-overdue-activations-out-of-order.md) | Overdue NMOS activations were applied in the order of their ids |
| [bug-nmos-reconnected-stereo-stays-mono](bug-nmos-reconnected-stereo-stays-mono.md) | A stereo stream whose right output had been borrowed through NMOS stayed mono |
| [bug-nmos-reconnection-replaced-the-crews-patch](bug-nmos-reconnection-replaced-the-crews-patch.md) | An NMOS reconnection replaced a route that the crew had patched since |
| [bug-nmos-removed-name-patches-new-thing](bug-nmos-removed-name-patches-new-thing.md) | NMOS activations of a removed stream or receiver acted on a new one with its name |
| [bug-nmos-restart-forgets-what-clients-were-told](bug-nmos-restart-forgets-what-clients-were-told.md) | A restart forgot what NMOS clients had staged or switched off |
| [bug-nmos-salvo-removes-its-new-route](bug-nmos-salvo-removes-its-new-route.md) | An NMOS salvo removed the route that it had just made |
| [bug-nmos-salvo-removes-its-own-patch](bug-nmos-salvo-removes-its-own-patch.md) | An immediate NMOS salvo removed its own patch |
| [bug-nmos-scheduled-disable-loses-crews-work](bug-nmos-scheduled-disable-loses-crews-work.md) | A scheduled NMOS disabling lost what the crew did in its last second |
| [bug-nmos-split-stereo-loses-a-channel](bug-nmos-split-stereo-loses-a-channel.md) | A stereo NMOS activation that was split for its delays lost a channel |
| [bug-nmos-thawed-activation-undoes-cue](bug-nmos-thawed-activation-undoes-cue.md) | An NMOS activation that fell due while the controller was paused undid a later cue |
| [bug-nmos-unmute-after-an-apply-takes-neighbours](bug-nmos-unmute-after-an-apply-takes-neighbours.md) | An NMOS receiver that was enabled after an apply played the wrong channel, over its neighbours |
| [bug-no-controller-no-accept-cable](bug-no-controller-no-accept-cable.md) | A show with no controller could not be given `accept-cable` |
| [bug-no-hardening](bug-no-hardening.md) | The program was built with no protection against overflows |
| [bug-no-mute-without-etcds-quorum](bug-no-mute-without-etcds-quorum.md) | A mute did nothing while etcd had no quorum |
| [bug-no-reply-advised-box-replace](bug-no-reply-advised-box-replace.md) | The swarm's crew gave a command that nothing had advised |
| [bug-no-way-back-from-etcds-tls](bug-no-way-back-from-etcds-tls.md) | A plant whose etcd had TLS could not go back to f7a7247f |
| [bug-noisy-grandmaster-takes-the-lead-back](bug-noisy-grandmaster-takes-the-lead-back.md) | A grandmaster took the lead back while its copy of show time was still noisy |
| [bug-old-backup-restored-a-namesake-wav](bug-old-backup-restored-a-namesake-wav.md) | An earlier backup restored a WAV of the same name from another folder |
| [bug-old-export-renames-another-stream](bug-old-export-renames-another-stream.md) | Going back to an export moved a route to another stream |
| [bug-old-export-swaps-two-racks](bug-old-export-swaps-two-racks.md) | Going back past a swap of two racks' names swapped their sound |
| [bug-old-file-gives-a-place-to-a-dead-box](bug-old-file-gives-a-place-to-a-dead-box.md) | An old file gave a spare's place to a box that had gone |
| [bug-old-pending-request-marks-every-route](bug-old-pending-request-marks-every-route.md) | A request left pending under 0.1.0 made all its receiver's routes pending |
| [bug-old-rehearsal-store-keeps-its-latency](bug-old-rehearsal-store-keeps-its-latency.md) | An earlier build's rehearsal gave real gear its latency |
| [bug-old-routes-wait-is-unreported](bug-old-routes-wait-is-unreported.md) | A rack that started in the middle of a swap left a silence unreported |
| [bug-old-spare-takes-a-fresh-plants-place](bug-old-spare-takes-a-fresh-plants-place.md) | A spare from an earlier plant took the place of a box that was merely off |
| [bug-old-store-acknowledges-an-old-name](bug-old-store-acknowledges-an-old-name.md) | An older store acknowledges a patch under a former name |
| [bug-old-store-acknowledges-half-a-scene](bug-old-store-acknowledges-half-a-scene.md) | A save that named a removed stream was acknowledged without that route |
| [bug-old-store-gives-up-an-acknowledged-apply](bug-old-store-gives-up-an-acknowledged-apply.md) | An old store said `superseded` of an apply that had been acknowledged |
| [bug-old-store-supersedes-an-acknowledged-apply](bug-old-store-supersedes-an-acknowledged-apply.md) | An old store called an acknowledged apply superseded |
| [bug-old-store-takes-back-an-apply](bug-old-store-takes-back-an-apply.md) | An old store called an acknowledged apply `superseded` |
| [bug-older-take-over-undoes-a-later-one](bug-older-take-over-undoes-a-later-one.md) | An older take-over undid a later one |
| [bug-one-box-in-two-places](bug-one-box-in-two-places.md) | An apply gave one spare two places |
| [bug-one-controller-alone-knew](bug-one-controller-alone-knew.md) | Scheduled activations and the active scene were wrong after a change of store |
| [bug-one-controller-less-abandoned-the-store](bug-one-controller-less-abandoned-the-store.md) | Deploying with one controller less abandoned the store |
| [bug-one-empty-disk-locked-an-island](bug-one-empty-disk-locked-an-island.md) | One empty disk locked a whole island |
| [bug-one-legs-ssrc-silences-both](bug-one-legs-ssrc-silences-both.md) | A foreign stream fell silent when one leg changed its SSRC |
| [bug-one-old-disk-reverts-a-new-plant](bug-one-old-disk-reverts-a-new-plant.md) | One old disk took a new plant back to an old show |
| [bug-one-request-freezes-the-controller](bug-one-request-freezes-the-controller.md) | A guest's gains froze the controller, and then looped its watchdog |
| [bug-one-used-rack-kept-a-new-plant-silent](bug-one-used-rack-kept-a-new-plant-silent.md) | One rack with the last show's disk kept a new plant silent |
| [bug-only-voter-founds-a-second-time](bug-only-voter-founds-a-second-time.md) | A grandmaster that was the only voter forced a new time on a playing plant |
| [bug-open-succeeds-without-a-device](bug-open-succeeds-without-a-device.md) | corvane_open() gave a device that could not start |
| [bug-opposite-delays-pass-as-wander](bug-opposite-delays-pass-as-wander.md) | Two delays that pass in opposite directions give a false lock |
| [bug-order-blamed-the-controller](bug-order-blamed-the-controller.md) | An order for a node that was off said that no controller answers |
| [bug-order-for-a-renamed-node](bug-order-for-a-renamed-node.md) | The rig refused an order for a renamed node |
| [bug-order-log-named-the-dead-grandmaster](bug-order-log-named-the-dead-grandmaster.md) | The show log named only the dead grandmaster for an order that the backup took |
| [bug-order-taken-by-a-dead-clock](bug-order-taken-by-a-dead-clock.md) | In the rig, a clock with no power "took the order" |
| [bug-osc-replies](bug-osc-replies.md) | OSC replies looped, came twice, or went to the wrong program |
| [bug-other-offset-passes-for-a-retry](bug-other-offset-passes-for-a-retry.md) | Another offset under the same id passed for a retry |
| [bug-other-request-drops-the-route-under-a-swap](bug-other-request-drops-the-route-under-a-swap.md) | A request for another output dropped the route under a pending swap |
| [bug-other-shows-file-hid-a-fork](bug-other-shows-file-hid-a-fork.md) | A rack that was started with another show's file hid a fork, and played its old table |
| [bug-out-deleted-the-disks](bug-out-deleted-the-disks.md) | `--out` deleted the disks that `--disks` was to keep |
| [bug-outgoing-route-has-one-copy](bug-outgoing-route-has-one-copy.md) | The old route under a pending swap was known only to its receiver |
| [bug-output-on-an-islands-time-is-silenced](bug-output-on-an-islands-time-is-silenced.md) | An output that took an island's time was silenced |
| [bug-output-that-the-card-lacks-was-protected](bug-output-that-the-card-lacks-was-protected.md) | A route to an output that the sound card lacks was `Protected` |
| [bug-outputs-unmarked-after-an-xrun](bug-outputs-unmarked-after-an-xrun.md) | A sound card's outputs were out of step after an xrun, and unmarked |
| [bug-outputs-wait-for-a-sender-that-had-sent-nothing](bug-outputs-wait-for-a-sender-that-had-sent-nothing.md) | Outputs waited for a renumbering that came before the sender's first packet |
| [bug-overdue-activation-undid-a-patch](bug-overdue-activation-undid-a-patch.md) | An overdue NMOS activation undid a later patch |
| [bug-overlapped-apply-changed-its-word](bug-overlapped-apply-changed-its-word.md) | An acknowledged apply became superseded |
| [bug-overwritten-wav-keeps-its-length](bug-overwritten-wav-keeps-its-length.md) | A long WAV that was written over kept its old length |
| [bug-paced-tables-split-a-scene](bug-paced-tables-split-a-scene.md) | A scene switches late where its tables are paced by a slow trunk |
| [bug-packet-in-flight-cost-the-wait-of-675-ms](bug-packet-in-flight-cost-the-wait-of-675-ms.md) | One packet in flight across a jump kept a new route silent for 675 ms |
| [bug-parts-keep-the-old-show-time](bug-parts-keep-the-old-show-time.md) | Programs, takes and files kept the old show time |
| [bug-pending-removal-frees-a-trunk](bug-pending-removal-frees-a-trunk.md) | A pending removal's room on a trunk was given away |
| [bug-pending-swap-hides-gaps](bug-pending-swap-hides-gaps.md) | While a swap was pending, the verdict ignored the route that was playing |
| [bug-pending-was-told-before-it-was-stored](bug-pending-was-told-before-it-was-stored.md) | `pending` was told before the store had the request |
| [bug-pi-locks-on-wild-stamps](bug-pi-locks-on-wild-stamps.md) | Under the PI servo, wild stamps from power-up gave a false lock |
| [bug-pi-servo-coasts-through-bad-stamps](bug-pi-servo-coasts-through-bad-stamps.md) | The PI servo locked a microsecond out when bad stamps ended |
| [bug-pi-servo-jumps-to-a-bad-stamp](bug-pi-servo-jumps-to-a-bad-stamp.md) | The PI servo jumped to a bad stamp, and said locked |
| [bug-pi-servo-lock-flickers](bug-pi-servo-lock-flickers.md) | With the PI servo, a lock flickers after a cold start |
| [bug-pi-servo-slow-to-lock](bug-pi-servo-slow-to-lock.md) | The PI servo lost its lock under heat, and took 15 s to lock after a fault |
| [bug-pipewire-rate-change](bug-pipewire-rate-change.md) | After PipeWire changed its rate, a device played 8% flat |
| [bug-playback-forgets-a-jump](bug-playback-forgets-a-jump.md) | After a jump of show time, only the senders that had played through it knew where the files were |
| [bug-preview-hides-a-replaced-delay](bug-preview-hides-a-replaced-delay.md) | The preview said that an apply left an output alone, though it replaced the crew's delay there |
| [bug-previewed-restore-was-always-stale](bug-previewed-restore-was-always-stale.md) | A previewed restore with scenes was always refused as stale |
| [bug-program-loses-the-ends-of-its-sound](bug-program-loses-the-ends-of-its-sound.md) | A program's first and last samples never sounded |
| [bug-ptp-join-lost-beside-another-clock](bug-ptp-join-lost-beside-another-clock.md) | Native nodes stayed without their grandmaster after a trunk had blinked |
| [bug-ptp-join-lost-where-the-leader-is](bug-ptp-join-lost-where-the-leader-is.md) | The rest of a native plant had no time source after the leader's trunk had blinked |
| [bug-ptp4l-times-out-on-the-fake-clock](bug-ptp4l-times-out-on-the-fake-clock.md) | ptp4l timed out in real time while the plant kept the fake clock |
| [bug-queued-late-recall-runs-again](bug-queued-late-recall-runs-again.md) | A late copy of a recall waited in a queue, and then recalled the new scene |
| [bug-quick-saves-flooded-a-trunk](bug-quick-saves-flooded-a-trunk.md) | Each quick save of a gap sent a status, and those put gaps in an untouched route |
| [bug-rack-log-called-own-streams-foreign](bug-rack-log-called-own-streams-foreign.md) | A rack's log called the show's own streams foreign |
| [bug-rack-misses-an-added-grandmaster](bug-rack-misses-an-added-grandmaster.md) | A rack does not lock to a grandmaster that was added while it was off |
| [bug-rare-nights-after-lost-disks](bug-rare-nights-after-lost-disks.md) | Six random nights with lost disks and other files still fail |
| [bug-rare-nights-of-a-stock-election](bug-rare-nights-of-a-stock-election.md) | Why random nights with a stock election still fail (open) |
| [bug-rare-nights-of-wrong-content](bug-rare-nights-of-wrong-content.md) | Rare nights of wrong content or unreported silence, traced |
| [bug-rare-nights-that-the-checker-misjudges](bug-rare-nights-that-the-checker-misjudges.md) | Four more rare nights, traced |
| [bug-rare-nights-with-no-edits](bug-rare-nights-with-no-edits.md) | The rare nights with no edits of the show, traced |
| [bug-real-stamps-test-fails-on-a-busy-host](bug-real-stamps-test-fails-on-a-busy-host.md) | The test of real stamps between machines failed on a busy host |
| [bug-recall-names-the-stragglers-sample](bug-recall-names-the-stragglers-sample.md) | After a lost store, a recall's reply gave a late receiver's sample as its own |
| [bug-receipt-keeps-too-few-bits](bug-receipt-keeps-too-few-bits.md) | After a lost store, another request could pass for a retry |
| [bug-record-is-refused-after-a-device-is-put-back](bug-record-is-refused-after-a-device-is-put-back.md) | `record` and `playback` were refused once a device or stream had been put back |
| [bug-recorded-bulletins](bug-recorded-bulletins.md) | A recording made a dead node seem alive, and could divert a living one |
| [bug-recording-revives-a-retired-key](bug-recording-revives-a-retired-key.md) | A recording, or a lost store, made a retired key work again |
| [bug-recording-wraps-at-4-gib](bug-recording-wraps-at-4-gib.md) | A recording over 4 GiB had a wrong length |
| [bug-recovered-apply-overwrites-a-later-cue](bug-recovered-apply-overwrites-a-later-cue.md) | An apply that came back with the show replaced a cue that had switched after it |
| [bug-recovered-backup-took-over-late](bug-recovered-backup-took-over-late.md) | A backup whose stamps had just recovered took over late |
| [bug-refusals-bring-back-an-old-apply](bug-refusals-bring-back-an-old-apply.md) | After many refusals and a lost store, an old apply overwrote a later patch |
| [bug-refusals-that-were-lost-slow-or-false](bug-refusals-that-were-lost-slow-or-false.md) | Refusals that were lost, slow or false |
| [bug-refused-apply-ran-from-another-store](bug-refused-apply-ran-from-another-store.md) | An apply that one store refused was run by another |
| [bug-refused-box-replace-takes-effect](bug-refused-box-replace-takes-effect.md) | A refused `box replace` took effect later |
| [bug-refused-name-plays](bug-refused-name-plays.md) | A patch that was refused for an unknown receiver played once a receiver had that name |
| [bug-refused-patch-plays-while-its-keepers-are-away](bug-refused-patch-plays-while-its-keepers-are-away.md) | A refused patch played after a lost store |
| [bug-refused-save-took-effect](bug-refused-save-took-effect.md) | A refused save took effect |
| [bug-rehearsal-deletes-unmarked-disks](bug-rehearsal-deletes-unmarked-disks.md) | `--out` deleted disks that a run with no `--out` had kept |
| [bug-relative-retry-has-no-outcome](bug-relative-retry-has-no-outcome.md) | The retry of a refused command with a relative time printed no outcome |
| [bug-relative-retry-refused-while-unheard](bug-relative-retry-refused-while-unheard.md) | A retry for a relative time took a new time, and was then refused though the change fired |
| [bug-relay-left-too-soon](bug-relay-left-too-soon.md) | A device left its relay before the path to the master could hold a lock |
| [bug-relaying-voter-lost-its-vote](bug-relaying-voter-lost-its-vote.md) | A voter that relayed lost its vote |
| [bug-removal-acknowledged-while-it-plays](bug-removal-acknowledged-while-it-plays.md) | The removal of a receiver that could not be heard was acknowledged while it played |
| [bug-removal-on-an-old-store-changes-a-word](bug-removal-on-an-old-store-changes-a-word.md) | A removal on an old store changes a last word |
| [bug-removal-supersedes-an-acknowledged-request](bug-removal-supersedes-an-acknowledged-request.md) | An apply that removed a receiver turned an acknowledged request into a superseded one |
| [bug-removed-backup-source-spoiled-backups](bug-removed-backup-source-spoiled-backups.md) | After `stream remove`, no backup could be restored |
| [bug-removed-box-takes-a-renamed-node](bug-removed-box-takes-a-renamed-node.md) | A removed rack took over the rack that was renamed to its name |
| [bug-removed-output-came-back-with-its-level](bug-removed-output-came-back-with-its-level.md) | An output that was removed and added again could have its old level |
| [bug-removed-output-lost-its-last-mute](bug-removed-output-lost-its-last-mute.md) | An output that a version removed lost its last mute or gain |
| [bug-removed-stream-undoes-a-fired-swap](bug-removed-stream-undoes-a-fired-swap.md) | Removing the old stream undid a swap that had switched |
| [bug-rename-moves-the-crews-files](bug-rename-moves-the-crews-files.md) | A rig renamed the crew's own files, and the store that `--store` named |
| [bug-renamed-node-lost-its-box](bug-renamed-node-lost-its-box.md) | A file that gave a renamed node's name as its `box` silenced it |
| [bug-renamed-nodes-lost-their-disks](bug-renamed-nodes-lost-their-disks.md) | A rig gave renamed nodes empty disks the next day |
| [bug-renamed-show-is-lost-with-the-store](bug-renamed-show-is-lost-with-the-store.md) | After a show's second rename, a lost store lost every route and scene |
| [bug-renamed-switch-was-taken-for-new-hardware](bug-renamed-switch-was-taken-for-new-hardware.md) | A rehearsal took a renamed switch for new hardware |
| [bug-renamed-voter-gives-other-seats](bug-renamed-voter-gives-other-seats.md) | A file that renamed a voter gave no lock beside the file before it |
| [bug-renumbered-box-takes-its-neighbours-place](bug-renumbered-box-takes-its-neighbours-place.md) | After racks were renumbered, a box that lost its disk took its neighbour's place |
| [bug-replace-waits-for-a-foreign-sender](bug-replace-waits-for-a-foreign-sender.md) | `box replace` stayed pending while a foreign sender was off |
| [bug-replaced-box-stays-locked](bug-replaced-box-stays-locked.md) | A replaced box that stayed on its cables broke `election` and `play` |
| [bug-replaced-recorder-records-for-ever](bug-replaced-recorder-records-for-ever.md) | A recorder that was replaced during a take recorded silence for ever |
| [bug-replacement-acknowledged-on-one-network](bug-replacement-acknowledged-on-one-network.md) | `box replace` was acknowledged before the spare played, and with one cable out |
| [bug-replacement-goes-by-its-routes](bug-replacement-goes-by-its-routes.md) | `box replace` had the wrong word, for reasons that were not the spare's |
| [bug-replayed-follow-ups-cost-the-lock](bug-replayed-follow-ups-cost-the-lock.md) | Replayed timing cost the lock behind transparent switches |
| [bug-replugged-card-under-jack](bug-replugged-card-under-jack.md) | A card that was replugged under a running JACK server stayed silent |
| [bug-requests-for-an-unheard-rack-undid-later-work](bug-requests-for-an-unheard-rack-undid-later-work.md) | Old requests for a rack that the leader had never heard undid the standby's work |
| [bug-requests-that-stayed-pending](bug-requests-that-stayed-pending.md) | Requests stayed pending after every fault had ended |
| [bug-requests-wait-for-a-box-with-a-retired-key](bug-requests-wait-for-a-box-with-a-retired-key.md) | Requests waited for ever for a removed box whose key had been retired |
| [bug-restart-acknowledges-a-one-legged-spare](bug-restart-acknowledges-a-one-legged-spare.md) | A restart of the controller acknowledged a spare whose route had never arrived on blue |
| [bug-restart-drops-a-same-stream-route-under-a-wide-add](bug-restart-drops-a-same-stream-route-under-a-wide-add.md) | A restart drops the route under a wide add of its own stream |
| [bug-restart-drops-the-route-under-a-pending-swap](bug-restart-drops-the-route-under-a-pending-swap.md) | A receiver that restarted during a pending swap lost its acknowledged route |
| [bug-restarted-controller-splits-a-scene](bug-restarted-controller-splits-a-scene.md) | An overdue scene split when the only controller restarted |
| [bug-restarted-rack-sticks-to-the-standby](bug-restarted-rack-sticks-to-the-standby.md) | A restarted rack reported only to a controller that stood by |
| [bug-restore-cuts-a-later-stream-early](bug-restore-cuts-a-later-stream-early.md) | A restore silences a later stream before its routes switch |
| [bug-restore-ended-before-its-removal](bug-restore-ended-before-its-removal.md) | A restore was acknowledged while a rack that it removed played on |
| [bug-restore-forgot-the-spare](bug-restore-forgot-the-spare.md) | A restore onto blank boxes waited for a dead box, and left its spare silent |
| [bug-restore-forgot-used-renames](bug-restore-forgot-used-renames.md) | After a restore, the crew's own file exchanged two racks' sound |
| [bug-restore-left-the-wrong-microphone](bug-restore-left-the-wrong-microphone.md) | A restore said "no change", and left the wrong microphone on the PA |
| [bug-restore-lost-a-latin-1-scene](bug-restore-lost-a-latin-1-scene.md) | A restore lost scenes whose names were not UTF-8 |
| [bug-restore-pointed-wavs-at-the-old-folder](bug-restore-pointed-wavs-at-the-old-folder.md) | A restore on another laptop silenced the WAV streams |
| [bug-restore-returned-a-rack-to-its-replaced-box](bug-restore-returned-a-rack-to-its-replaced-box.md) | A restore brought a removed rack back on a box that had been replaced |
| [bug-restore-silenced-a-senders-spare](bug-restore-silenced-a-senders-spare.md) | A restore silenced a sender's spare that had addresses of its own |
| [bug-restore-sounded-a-feed-before-its-mute](bug-restore-sounded-a-feed-before-its-mute.md) | A restore brought a loud file back before the mute that went with it |
| [bug-restore-sounds-a-stream-that-its-backup-does-not-route](bug-restore-sounds-a-stream-that-its-backup-does-not-route.md) | A restore sounds a stream that its backup does not route |
| [bug-retried-sheet-listed-changes](bug-retried-sheet-listed-changes.md) | A sheet that was sent again listed a change, said "acknowledged", and did not make it |
| [bug-retries-across-the-upgrade-from-1477d47](bug-retries-across-the-upgrade-from-1477d47.md) | After an upgrade from 1477d47, the retry of an apply was refused, and that of a scene's save took effect again |
| [bug-retries-after-a-lost-store](bug-retries-after-a-lost-store.md) | Two retries got wrong answers after a lost store |
| [bug-retry-after-a-lost-store-changed-its-outcome](bug-retry-after-a-lost-store-changed-its-outcome.md) | A retry after a lost store had another outcome than its first try |
| [bug-retry-forgets-a-pending-removal](bug-retry-forgets-a-pending-removal.md) | A retry after a lost store made the next restart give a removed receiver's room away |
| [bug-retry-of-relative-time-is-refused](bug-retry-of-relative-time-is-refused.md) | The retry that the command recommends was refused, and the change fired |
| [bug-retry-reads-a-name-as-its-first-holder](bug-retry-reads-a-name-as-its-first-holder.md) | A retry patched the stream that first had its name |
| [bug-retry-was-refused-at-a-removed-rack](bug-retry-was-refused-at-a-removed-rack.md) | A patch that had played was later `refused`, once its rack was removed |
| [bug-returning-box-shared-no-key](bug-returning-box-shared-no-key.md) | A box that was away shared no key with the grandmaster |
| [bug-returning-rack-plays-a-long-replaced-source](bug-returning-rack-plays-a-long-replaced-source.md) | A returning rack played a source that had been replaced several swaps ago |
| [bug-returning-rack-plays-its-old-source](bug-returning-rack-plays-its-old-source.md) | A rack that missed one swap returns on the old source, if the new sender has died |
| [bug-returning-voter-deposes-the-grandmaster](bug-returning-voter-deposes-the-grandmaster.md) | A voter that came back deposed the grandmaster |
| [bug-reused-id-is-refused-too-soon](bug-reused-id-is-refused-too-soon.md) | A reused id was refused before any device had saved that |
| [bug-reused-id-refusal-is-not-kept](bug-reused-id-refusal-is-not-kept.md) | A patch that was refused for a reused id played after a lost store |
| [bug-reused-name-between-two-files](bug-reused-name-between-two-files.md) | A reused name played the wrong stream where both ends had that name |
| [bug-revert-to-a-missing-input-cut-the-sound](bug-revert-to-a-missing-input-cut-the-sound.md) | A revert to a source that still lacked an input cut the sound |
| [bug-rig-box-is-silent-after-a-night-with-other-files](bug-rig-box-is-silent-after-a-night-with-other-files.md) | In a rig, a box with an empty disk was silent after a night that had named another file |
| [bug-rig-forgot-its-spares](bug-rig-forgot-its-spares.md) | In the rig, a node whose box had been replaced was silent on every later night |
| [bug-rig-is-silent-after-a-standby-is-added](bug-rig-is-silent-after-a-standby-is-added.md) | Tomorrow's rig was silent after an apply had added a standby controller |
| [bug-rig-lost-a-spare-on-other-cables](bug-rig-lost-a-spare-on-other-cables.md) | In the rig, a spare on another node's cables took no order, and was forgotten on the next night |
| [bug-rig-status-names-the-wrong-stream](bug-rig-status-names-the-wrong-stream.md) | A rig's status gives streams their old names |
| [bug-right-file-follows-a-wrong-latency](bug-right-file-follows-a-wrong-latency.md) | An amplifier gave up its right latency for its sender's wrong one, and echoed unmarked |
| [bug-roll-call-moves-a-scene-past-an-armed-change](bug-roll-call-moves-a-scene-past-an-armed-change.md) | A new leader moved a scene past an armed change |
| [bug-rolling-upgrade-loses-time](bug-rolling-upgrade-loses-time.md) | A rolling upgrade from 1477d47 left every device without a grandmaster |
| [bug-route-begins-between-two-renumberings](bug-route-begins-between-two-renumberings.md) | A route that began between its two ends' renumberings lost its first packets |
| [bug-route-wider-than-the-card-had-no-meters](bug-route-wider-than-the-card-had-no-meters.md) | A route that was wider than the sound card had no meters |
| [bug-same-file-undid-a-restore](bug-same-file-undid-a-restore.md) | After a restore, the crew's unchanged file sounded a removed route and deleted labels |
| [bug-same-sheet-took-a-label-back](bug-same-sheet-took-a-label-back.md) | Each import of one sheet flipped a channel's label |
| [bug-sap-name-plays-own-stream](bug-sap-name-plays-own-stream.md) | `route add NAME --sap` played the show's own stream of that name |
| [bug-sap-retry-exits-refused](bug-sap-retry-exits-refused.md) | The retry of an acknowledged `route add --sap` exited as refused |
| [bug-sap-retry-refused-across-an-upgrade](bug-sap-retry-refused-across-an-upgrade.md) | The retry of `route add --sap` was refused after an upgrade, though its route played |
| [bug-scene-behind-an-edit-missed-the-release](bug-scene-behind-an-edit-missed-the-release.md) | A scene split when one receiver had it behind an edit |
| [bug-scene-listed-without-a-receiver](bug-scene-listed-without-a-receiver.md) | A scene was listed without a receiver that was away |
| [bug-scene-waits-behind-a-slow-trunks-tables](bug-scene-waits-behind-a-slow-trunks-tables.md) | A scene on fast links waited behind the tables for a slow trunk |
| [bug-scene-was-refused-and-ran-beyond-a-split](bug-scene-was-refused-and-ran-beyond-a-split.md) | One leader refused a recall while another ran it |
| [bug-second-controller-stopped-the-first](bug-second-controller-stopped-the-first.md) | An apply of a second controller stopped one on SQLite from starting again |
| [bug-second-jack-card-hides-the-loss-of-the-first](bug-second-jack-card-hides-the-loss-of-the-first.md) | A second JACK card hid the loss of the first |
| [bug-second-lane-skips-what-a-recorder-could-play](bug-second-lane-skips-what-a-recorder-could-play.md) | What the second lane skipped was never sent to a recorder |
| [bug-second-night-after-an-apply](bug-second-night-after-an-apply.md) | The night after an apply was judged broken |
| [bug-second-night-is-judged-broken](bug-second-night-is-judged-broken.md) | A second night on the same disks was judged broken |
| [bug-second-night-with-a-lost-disk](bug-second-night-with-a-lost-disk.md) | A second night was judged broken if a device had lost its disk |
| [bug-second-restore-ended-before-the-removal](bug-second-restore-ended-before-the-removal.md) | A restore that was run again was acknowledged while a removed rack played on |
| [bug-second-scene-splits](bug-second-scene-splits.md) | The second of two scenes split when the leader died |
| [bug-second-try-ran-after-the-outcome](bug-second-try-ran-after-the-outcome.md) | A recall ran at three more racks after it had been acknowledged |
| [bug-senders-spare-had-another-address](bug-senders-spare-had-another-address.md) | A sender's spare was acknowledged, and none of its routes played |
| [bug-service-without-tokens-gave-no-remedy](bug-service-without-tokens-gave-no-remedy.md) | A service with no tokens refused a mute, and gave no remedy |
| [bug-sheet-split-a-half-locked-route](bug-sheet-split-a-half-locked-route.md) | An unchanged sheet split a stereo route that had one side locked |
| [bug-sheet-was-misread](bug-sheet-was-misread.md) | A sheet was misread with no word, in five ways |
| [bug-short-pause-after-a-long-one](bug-short-pause-after-a-long-one.md) | A short pause loses sound if it follows a long one |
| [bug-short-stall-overflows-a-recorders-ring](bug-short-stall-overflows-a-recorders-ring.md) | A recorder lost sound in a stall far shorter than its latency |
| [bug-show-log-is-not-synced](bug-show-log-is-not-synced.md) | The show log was never synced |
| [bug-show-log-turning-over-crashed](bug-show-log-turning-over-crashed.md) | The controller crashed if its show log could not turn over |
| [bug-silent-output-repeats-samples-in-a-later-place](bug-silent-output-repeats-samples-in-a-later-place.md) | An output that fell silent played samples again in a later place |
| [bug-silent-tone-is-acknowledged](bug-silent-tone-is-acknowledged.md) | A tone was acknowledged on an output that could not sound it |
| [bug-slow-etcd-never-commits](bug-slow-etcd-never-commits.md) | No request ended while etcd took half a second over each write |
| [bug-slow-link-after-a-long-wait](bug-slow-link-after-a-long-wait.md) | After a long wait on slow links, an armed change that had switched still overwrote a later patch |
| [bug-slow-link-lets-a-fired-cue-win](bug-slow-link-lets-a-fired-cue-win.md) | With slow links at the controller, an armed change that had switched overwrote a later patch |
| [bug-slow-link-lets-an-apply-cut-a-cue](bug-slow-link-lets-an-apply-cut-a-cue.md) | With slow links, an apply removed the route of an armed change that had just switched |
| [bug-slow-pictures-are-failing](bug-slow-pictures-are-failing.md) | Slow pictures in bursts kept a faultless show failing |
| [bug-slow-report-looked-fresh](bug-slow-report-looked-fresh.md) | A slow report looked fresh |
| [bug-slow-syncs-broke-lockstep](bug-slow-syncs-broke-lockstep.md) | A busy disk changed the verdict of a run in lockstep |
| [bug-small-delays-hide-in-default-cables](bug-small-delays-hide-in-default-cables.md) | Small delays one way hid in the allowances for cables, and added up to a false lock |
| [bug-snapshot-reads-a-bad-flag](bug-snapshot-reads-a-bad-flag.md) | A snapshot from another build could put any byte in a flag |
| [bug-soundcheck-moved-a-microphone](bug-soundcheck-moved-a-microphone.md) | A virtual soundcheck moved a microphone |
| [bug-sounding-backup-was-removed-unasked](bug-sounding-backup-was-removed-unasked.md) | An apply removed a sounding backup unasked, while a swap waited |
| [bug-spare-lacks-an-unsaved-mute](bug-spare-lacks-an-unsaved-mute.md) | A spare sounds although its predecessor held an unsaved mute |
| [bug-spare-wipes-the-kept-store](bug-spare-wipes-the-kept-store.md) | A spare that a laptop placed wiped the kept store's table |
| [bug-stale-preview-undid-newer-work](bug-stale-preview-undid-newer-work.md) | "Restore now" undid work that its preview had not shown |
| [bug-stall-across-a-kill-fails-the-real-stamps-test](bug-stall-across-a-kill-fails-the-real-stamps-test.md) | A stall across a scripted power cut failed the test of real stamps |
| [bug-stall-selects-a-recorders-backup](bug-stall-selects-a-recorders-backup.md) | A short stall put a recorder on its backup source, though it lost nothing |
| [bug-stalled-show-log](bug-stalled-show-log.md) | A stalled disk under the show log stopped the API |
| [bug-standby-answers-for-itself](bug-standby-answers-for-itself.md) | A standby refused orders, and said that nodes do not exist |
| [bug-standby-kept-the-show-on-a-retired-key](bug-standby-kept-the-show-on-a-retired-key.md) | A standby kept the show on a retired key |
| [bug-starting-rack-played-a-stale-scene](bug-starting-rack-played-a-stale-scene.md) | A starting rack played a stale scene while an earlier recall waited for a rack that was off |
| [bug-starting-rack-played-every-missed-scene](bug-starting-rack-played-every-missed-scene.md) | A rack that started with the controller played every scene that it had missed |
| [bug-starting-rack-sounded-a-swaps-old-route](bug-starting-rack-sounded-a-swaps-old-route.md) | A rack that started amid a swap sounded the old route for a moment |
| [bug-starved-sender-sent-only-late-packets](bug-starved-sender-sent-only-late-packets.md) | A starved sender spent its time on packets that were already too late |
| [bug-status-gave-up-on-a-stalled-controller](bug-status-gave-up-on-a-stalled-controller.md) | `corvane status` failed when the controller was held up for 0.8 s |
| [bug-stereo-route-was-half-on-its-backup](bug-stereo-route-was-half-on-its-backup.md) | A recalled stereo route played one side from each desk |
| [bug-stock-election-is-slow](bug-stock-election-is-slow.md) | A stock election is slower than its promise |
| [bug-stock-handover-costs-the-lock](bug-stock-handover-costs-the-lock.md) | In a stock election, the best grandmaster took over just as the plant locked |
| [bug-stopped-loop-resumes-from-the-top](bug-stopped-loop-resumes-from-the-top.md) | Looping files that were stopped went on from their start |
| [bug-store-file-alone-is-empty](bug-store-file-alone-is-empty.md) | After a clean stop the store's file held nothing |
| [bug-store-revives-a-route-that-has-given-way](bug-store-revives-a-route-that-has-given-way.md) | The store brought back a route that had given way |
| [bug-stored-settings-outlive-an-upgrade](bug-stored-settings-outlive-an-upgrade.md) | Settings that an earlier build had stored held no cable to its length |
| [bug-stream-could-not-return-to-its-card](bug-stream-could-not-return-to-its-card.md) | A stream could not return to a card whose input was taken |
| [bug-streams-without-tags](bug-streams-without-tags.md) | Some packets had no tags: a guest was played, or the real sender was not |
| [bug-stuck-apply-blocks-a-racks-patches](bug-stuck-apply-blocks-a-racks-patches.md) | An apply that waited for its keepers stopped every patch and gain of a rack |
| [bug-stuck-apply-overwrites-a-later-backup](bug-stuck-apply-overwrites-a-later-backup.md) | An apply that waited for its keepers overwrites a later backup source |
| [bug-superseded-apply-leaves-its-patch](bug-superseded-apply-leaves-its-patch.md) | An apply that had given way still took a route from its receiver |
| [bug-superseded-at-a-removed-receiver](bug-superseded-at-a-removed-receiver.md) | A superseded recall became acknowledged |
| [bug-superseded-cue-played-all-the-same](bug-superseded-cue-played-all-the-same.md) | A cue that "did not switch" played on, as a route that no list showed |
| [bug-swap-back-after-two-seconds-has-a-gap](bug-swap-back-after-two-seconds-has-a-gap.md) | A swap back after 2 s has a gap |
| [bug-swap-behind-an-armed-change](bug-swap-behind-an-armed-change.md) | Edits that were to switch together were made only in part |
| [bug-swap-loses-a-programs-pictures](bug-swap-loses-a-programs-pictures.md) | A swap destroyed pictures that a program had yet to show |
| [bug-swap-of-a-removed-stream-is-lost](bug-swap-of-a-removed-stream-is-lost.md) | A cue that added a route and then swapped it fell silent when the first stream was removed |
| [bug-swap-on-backup-silences](bug-swap-on-backup-silences.md) | A pending swap silenced an output that was on its backup |
| [bug-swap-split-after-lost-store](bug-swap-split-after-lost-store.md) | A swap was made at one receiver, and was impossible at the other |
| [bug-swapped-boxes-cannot-be-swapped-back](bug-swapped-boxes-cannot-be-swapped-back.md) | Two boxes that a file had swapped could not be swapped back |
| [bug-switch-added-again-gets-no-keys](bug-switch-added-again-gets-no-keys.md) | A switch that was removed and added again got no new keys |
| [bug-switch-did-not-wait-for-a-new-backup](bug-switch-did-not-wait-for-a-new-backup.md) | A switch missed the first packet of a new backup, and a revert its sample |
| [bug-switch-misses-calibration-of-added-neighbour](bug-switch-misses-calibration-of-added-neighbour.md) | A switch missed the calibration of a neighbour that was removed and added again |
| [bug-switching-off-is-a-failover](bug-switching-off-is-a-failover.md) | Switching off for the night leaves racks on the spare desk |
| [bug-table-is-lost-without-a-word](bug-table-is-lost-without-a-word.md) | A table that was lost with the store was replaced without a word |
| [bug-table-waits-for-a-dead-stream-again-and-again](bug-table-waits-for-a-dead-stream-again-and-again.md) | An output was silent, with no route to report it, while its table waited |
| [bug-tagged-flac-was-refused](bug-tagged-flac-was-refused.md) | A whole FLAC with a cover picture was refused as cut |
| [bug-take-is-lost-without-a-word](bug-take-is-lost-without-a-word.md) | Takes lost sound, and nothing said so |
| [bug-take-omits-a-tone](bug-take-omits-a-tone.md) | A take had the route's sound where its output played a tone |
| [bug-take-over-did-nothing-on-software-stamps](bug-take-over-did-nothing-on-software-stamps.md) | With software stamps, `order take-over` was acknowledged and did nothing |
| [bug-take-over-lapses-after-a-start](bug-take-over-lapses-after-a-start.md) | A take-over for a grandmaster that had just started was acknowledged, and lapsed |
| [bug-take-over-spent-on-an-old-estimate](bug-take-over-spent-on-an-old-estimate.md) | An order to take over was lost just after a long cut |
| [bug-take-over-to-a-device](bug-take-over-to-a-device.md) | A take-over was acknowledged by a device |
| [bug-take-starts-with-a-dead-recorder](bug-take-starts-with-a-dead-recorder.md) | A take started with a dead recorder |
| [bug-takeover-fails-with-no-alarm](bug-takeover-fails-with-no-alarm.md) | A takeover was `failing` for 5 s, with no reason given |
| [bug-takeover-on-a-segment-cost-the-lock](bug-takeover-on-a-segment-cost-the-lock.md) | Behind transparent switches, a takeover cost the lock |
| [bug-test-relay-reads-the-header-as-sound](bug-test-relay-reads-the-header-as-sound.md) | A test's relay took the RTP header extension for sound |
| [bug-test-waits-for-the-hosts-stamps](bug-test-waits-for-the-hosts-stamps.md) | A test of orders waited for the host's stamps to be good |
| [bug-thawed-leader-answers](bug-thawed-leader-answers.md) | A deposed leader that was resumed listed old routes, and overwrote the NMOS registry |
| [bug-thawed-sender-overflowed-a-port](bug-thawed-sender-overflowed-a-port.md) | A thawed sender knocked packets out of another's stream |
| [bug-the-console-misled](bug-the-console-misled.md) | The console misled in eleven small ways |
| [bug-the-consoles-mute-waited-after-a-restart](bug-the-consoles-mute-waited-after-a-restart.md) | After a restart, the console's mute waited up to a second |
| [bug-the-consoles-mute-waited-behind-two-unmutes](bug-the-consoles-mute-waited-behind-two-unmutes.md) | The console's mute was not sent behind two unmutes |
| [bug-the-consoles-mute-waits-for-an-unmutes-answer](bug-the-consoles-mute-waits-for-an-unmutes-answer.md) | The console's mute waits for an unmute's answer |
| [bug-the-consoles-new-request-was-taken-for-a-retry](bug-the-consoles-new-request-was-taken-for-a-retry.md) | After a lost store, the console's next change waited for the keepers |
| [bug-the-consoles-second-mute-ended-its-first](bug-the-consoles-second-mute-ended-its-first.md) | With no leader, the console's second mute ended its first |
| [bug-the-consoles-unmute-overtook-its-gain](bug-the-consoles-unmute-overtook-its-gain.md) | The console's unmute overtook the gain before it |
| [bug-the-consoles-unmute-overtook-its-recall](bug-the-consoles-unmute-overtook-its-recall.md) | The console's unmute overtook its recall |
| [bug-the-consoles-unmute-waited-for-a-watch](bug-the-consoles-unmute-waited-for-a-watch.md) | The console's unmute waited for a Watch on another rack |
| [bug-the-show-log-called-a-hidden-fault-over](bug-the-show-log-called-a-hidden-fault-over.md) | The show log called a fault over while it lasted, and never ended others |
| [bug-the-wrong-show-was-set-aside](bug-the-wrong-show-was-set-aside.md) | `show keep` and `show reset` exported the wrong show |
| [bug-tidied-was-swaps-the-disks](bug-tidied-was-swaps-the-disks.md) | Deleting a renumbering's `was` lines gives a rack its neighbour's disk |
| [bug-tokens-could-be-guessed-and-not-revoked](bug-tokens-could-be-guessed-and-not-revoked.md) | A token could be guessed without limit, and revoked only by a restart |
| [bug-tomorrows-rig-was-silent](bug-tomorrows-rig-was-silent.md) | Tomorrow's rig was silent with the file that was applied tonight |
| [bug-tone-outlives-its-box](bug-tone-outlives-its-box.md) | A tone went on after its box had been replaced |
| [bug-tone-sounds-while-unlocked](bug-tone-sounds-while-unlocked.md) | A tone reached programs and takes while its device was muted for want of lock |
| [bug-too-many-neighbours-for-linux](bug-too-many-neighbours-for-linux.md) | A big plant has more neighbours than Linux keeps |
| [bug-transparent-switch-drops-the-masters-answer](bug-transparent-switch-drops-the-masters-answer.md) | A transparent switch dropped the master's answer, and a device had no time |
| [bug-twice-lost-store-drops-an-apply](bug-twice-lost-store-drops-an-apply.md) | A receiver that was away missed an apply for good, if the store was lost twice |
| [bug-twice-renamed-controller-does-not-start](bug-twice-renamed-controller-does-not-start.md) | A controller that was renamed twice did not start with the file that was applied |
| [bug-two-boxes-cast-one-vote](bug-two-boxes-cast-one-vote.md) | Two boxes cast one vote, and a spare that was safe cast none |
| [bug-two-exchanges-bore-out-a-bad-one](bug-two-exchanges-bore-out-a-bad-one.md) | Two exchanges that came together bore out a bad one |
| [bug-two-false-holdovers](bug-two-false-holdovers.md) | Two clocks said holdover while over a sample out |
| [bug-two-gst-sources-shred-one-output](bug-two-gst-sources-shred-one-output.md) | Two GStreamer sources on one output each lost half of its sound |
| [bug-two-moves-lose-a-card-input](bug-two-moves-lose-a-card-input.md) | A stream that had two other senders returns on another microphone |
| [bug-two-nights-with-edits-and-latencies](bug-two-nights-with-edits-and-latencies.md) | Two nights of `--edits --latency --armed` |
| [bug-two-routes-overlapped-as-a-box-changed-places](bug-two-routes-overlapped-as-a-box-changed-places.md) | Two routes overlapped as a box changed its place |
| [bug-two-stores-gave-one-retry-two-outcomes](bug-two-stores-gave-one-retry-two-outcomes.md) | Two stores gave one retry two outcomes |
| [bug-typo-stops-a-controller-on-etcd](bug-typo-stops-a-controller-on-etcd.md) | A typo in the show file stopped a controller on etcd |
| [bug-typo-stops-a-controller](bug-typo-stops-a-controller.md) | A typo in the show file stopped a controller whose store was good |
| [bug-unavailable-exits-as-refused](bug-unavailable-exits-as-refused.md) | A change that found no controller exited as refused |
| [bug-unaware-switches-echo-in-the-rig](bug-unaware-switches-echo-in-the-rig.md) | In the rig, outputs behind unaware switches echoed with no fault |
| [bug-unchanged-sheet-pinned-the-delays](bug-unchanged-sheet-pinned-the-delays.md) | An unchanged sheet kept a device's next delay from the crew's routes |
| [bug-unchanged-sheet-swapped-a-foreign-stream](bug-unchanged-sheet-swapped-a-foreign-stream.md) | An unchanged sheet put another guest's stream on an output |
| [bug-undated-edit-follows-a-cue](bug-undated-edit-follows-a-cue.md) | An edit that was taken before the controller knew the time came after a later armed change |
| [bug-undescribed-network-hides-a-delay](bug-undescribed-network-hides-a-delay.md) | Behind undescribed transparent clocks, a delay from power-up gave a false lock |
| [bug-uneven-foreign-packets-lost-in-turns](bug-uneven-foreign-packets-lost-in-turns.md) | A foreign stream of uneven packets lost samples that one network had delivered |
| [bug-unheard-controller-lists-an-old-show](bug-unheard-controller-lists-an-old-show.md) | A controller that had heard no node listed an old show as the show |
| [bug-unheard-leaders-outbid-each-other](bug-unheard-leaders-outbid-each-other.md) | Two leaders that shared no network outbid each other 110 times a second, with no alarm |
| [bug-unjoined-backup-silences-the-pa](bug-unjoined-backup-silences-the-pa.md) | A backup desk with unjoined JACK ports silenced an output that sounded |
| [bug-unlisted-clock-was-believed](bug-unlisted-clock-was-believed.md) | A lock was 344 µs out, by way of a clock that the show did not list |
| [bug-unmute-after-a-revert-sounds-the-backup](bug-unmute-after-a-revert-sounds-the-backup.md) | An unmute after a revert sounded the backup source |
| [bug-unmute-sounds-a-moved-streams-old-sender](bug-unmute-sounds-a-moved-streams-old-sender.md) | An unmute sounded the old sender of a stream that an apply had moved |
| [bug-unprotected-apply-is-superseded](bug-unprotected-apply-is-superseded.md) | An emergency apply that was `unprotected` was `superseded` on a retry |
| [bug-unrelated-edit-drops-a-recovered-apply](bug-unrelated-edit-drops-a-recovered-apply.md) | After a lost store, any request at a receiver dropped the apply that it had missed |
| [bug-unsaved-mute-lapses-or-sticks](bug-unsaved-mute-lapses-or-sticks.md) | An unsaved mute either lapsed by itself or could not be taken back |
| [bug-unsigned-sync-taken](bug-unsigned-sync-taken.md) | A Sync with no signature was taken in the name of our own grandmaster |
| [bug-upgrade-drops-the-route-under-a-swap](bug-upgrade-drops-the-route-under-a-swap.md) | An upgrade dropped the old route under a waiting swap |
| [bug-upgrade-drops-video-routes](bug-upgrade-drops-video-routes.md) | An upgrade from 0.1.0 deleted every video route of a patched receiver |
| [bug-upgrade-rehearsal-aborts](bug-upgrade-rehearsal-aborts.md) | A node of another build aborted as it read the rig's shared memory |
| [bug-upgrade-repatches-another-show](bug-upgrade-repatches-another-show.md) | An upgrade undid the patch of each show but a rack's last |
| [bug-upgrade-trial-passed-a-build-that-crashed](bug-upgrade-trial-passed-a-build-that-crashed.md) | The trial of `--upgrade-to` passed a build that then crashed |
| [bug-upgraded-command-hid-why-it-failed](bug-upgraded-command-hid-why-it-failed.md) | An upgraded command said that a running plant was down |
| [bug-voter-loses-its-vote-with-a-card](bug-voter-loses-its-vote-with-a-card.md) | A native voter lost its vote with one network card |
| [bug-wait-blinds-an-older-controller](bug-wait-blinds-an-older-controller.md) | A rack that had waited for its table could not be muted by an older controller |
| [bug-wait-named-an-undescribed-stream](bug-wait-named-an-undescribed-stream.md) | The evidence of a wait named a stream that it had not described |
| [bug-waiting-delay-undoes-a-cue](bug-waiting-delay-undoes-a-cue.md) | A delay that waited for its sample undid an armed patch that had fired meanwhile |
| [bug-waiting-refusal-has-no-record](bug-waiting-refusal-has-no-record.md) | A refusal that waited through a change of leader was missing from the evidence |
| [bug-waiting-route-falls-silent](bug-waiting-route-falls-silent.md) | An old route that waited for its successor fell silent at an apply |
| [bug-waiting-unmute-blamed-a-network](bug-waiting-unmute-blamed-a-network.md) | An unmute that waited for an old source blamed the red network |
| [bug-wav-ignored-behind-transparent-switches](bug-wav-ignored-behind-transparent-switches.md) | A rehearsal with no boundary switch acknowledged a new `wav`, and ignored it |
| [bug-what-if-calls-a-half-backed-route-silent](bug-what-if-calls-a-half-backed-route-silent.md) | `what-if` calls a route silent though half of it would play on |
| [bug-what-if-forgets-an-outgoing-route](bug-what-if-forgets-an-outgoing-route.md) | `what-if` forgot the route that played behind a pending patch |
| [bug-what-if-forgot-armed-changes](bug-what-if-forgot-armed-changes.md) | `what-if` called a cut safe though an armed change needed that box |
| [bug-what-if-gives-a-controller-its-own-cables](bug-what-if-gives-a-controller-its-own-cables.md) | `what-if` gave a controller cables of its own, though it ran on the desk |
| [bug-what-if-ignored-etcds-quorum](bug-what-if-ignored-etcds-quorum.md) | `what-if` said `protected` of a machine that might hold etcd's quorum |
| [bug-what-if-missed-a-change-just-armed](bug-what-if-missed-a-change-just-armed.md) | `what-if` missed a change that had just been armed |
| [bug-what-if-trusts-a-backup-with-no-input](bug-what-if-trusts-a-backup-with-no-input.md) | `what-if` counted on a backup with no input |
| [bug-wide-device-missed-a-clip](bug-wide-device-missed-a-clip.md) | A device with over 128 channels could miss a short clip |
| [bug-wide-route-never-fails-over](bug-wide-route-never-fails-over.md) | A route that was wider than its sound card never stayed on its backup |
| [bug-wider-stream-undoes-edits](bug-wider-stream-undoes-edits.md) | A wider stream undid the crew's edits |
| [bug-withdrawal-forgets-a-restarted-receiver](bug-withdrawal-forgets-a-restarted-receiver.md) | After a blackout and one more restart, a withdrawal did not name the receiver that had switched |
| [bug-withdrawal-late-after-time-went-back](bug-withdrawal-late-after-time-went-back.md) | A withdrawal did not name a receiver that had switched |
| [bug-withdrawal-refused-where-nothing-was-armed](bug-withdrawal-refused-where-nothing-was-armed.md) | An acknowledged withdrawal became superseded |
| [bug-withdrawal-says-an-unarmed-receiver-switched](bug-withdrawal-says-an-unarmed-receiver-switched.md) | A withdrawal said that a receiver had switched, though it never had the cue |
| [bug-withdrawal-unnamed-without-show-time](bug-withdrawal-unnamed-without-show-time.md) | A withdrawal did not name a receiver that had switched |
| [bug-woken-controller-obeyed-an-old-osc-mute](bug-woken-controller-obeyed-an-old-osc-mute.md) | A controller that woke obeyed an old OSC mute |
| [bug-deaf-card-that-serves](bug-deaf-card-that-serves.md) | A node whose card stamps no arrivals never fell back, if it started before its grandmaster |
| [bug-a-command-gave-up-on-a-long-read](bug-a-command-gave-up-on-a-long-read.md) | `backup` and `output list` gave up on a large plant |
| [bug-a-guest-cleared-the-active-scene](bug-a-guest-cleared-the-active-scene.md) | A guest cleared the active scene |
| [bug-a-guests-request-held-up-the-show](bug-a-guests-request-held-up-the-show.md) | A guest's long request held up mutes and recalls |
| [bug-a-label-made-a-recall-late](bug-a-label-made-a-recall-late.md) | A label made a recall seconds late |
| [bug-a-large-restore-switched-racks-apart](bug-a-large-restore-switched-racks-apart.md) | A restore of many scenes switched racks apart |
| [bug-a-mute-waited-for-a-dead-leader](bug-a-mute-waited-for-a-dead-leader.md) | A mute waited two seconds for a dead leader |
| [bug-a-read-held-up-a-mute](bug-a-read-held-up-a-mute.md) | A list, a long pattern or NMOS held up a mute |
| [bug-a-refused-mute-stayed-in-force](bug-a-refused-mute-stayed-in-force.md) | A mute that was refused stayed in force |
| [bug-a-repaired-box-dropped-the-pending-mute](bug-a-repaired-box-dropped-the-pending-mute.md) | A repaired box dropped the pending mute |
| [bug-a-returning-rack-got-only-32-mutes](bug-a-returning-rack-got-only-32-mutes.md) | A rack that returned got only 32 unsaved mutes |
| [bug-a-stream-name-spoilt-every-sheet](bug-a-stream-name-spoilt-every-sheet.md) | A foreign stream's name spoilt every sheet |
| [bug-a-taken-back-mute-acted-again](bug-a-taken-back-mute-acted-again.md) | A mute that was taken back acted again at the next leader |
| [bug-a-version-missed-its-sample](bug-a-version-missed-its-sample.md) | A change of latency, and a take's end, came after their sample |
| [bug-a-woken-leader-muted-the-show](bug-a-woken-leader-muted-the-show.md) | An old leader that woke muted the show |
| [bug-acknowledged-request-was-later-superseded](bug-acknowledged-request-was-later-superseded.md) | An acknowledged request was later called superseded |
| [bug-an-edit-took-the-square-of-the-show](bug-an-edit-took-the-square-of-the-show.md) | An edit took time as the square of the show |
| [bug-an-emptied-desk-was-silent-for-minutes](bug-an-emptied-desk-was-silent-for-minutes.md) | A desk with many scenes and an empty disk was silent for minutes |
| [bug-an-unsaved-mute-ended-with-a-restart](bug-an-unsaved-mute-ended-with-a-restart.md) | An unsaved mute ended when its rack restarted |
| [bug-any-box-released-a-scene](bug-any-box-released-a-scene.md) | Any box's key could release a half-sent scene |
| [bug-apply-cut-a-patch-beyond-a-split](bug-apply-cut-a-patch-beyond-a-split.md) | An apply cut the patch that a laptop had made beyond a split |
| [bug-armed-change-became-a-removal](bug-armed-change-became-a-removal.md) | An armed change whose stream was removed silenced what played |
| [bug-armed-recall-lost-its-backup](bug-armed-recall-lost-its-backup.md) | An armed recall whose backup was removed silenced the spare desk |
| [bug-backup-under-a-held-gain](bug-backup-under-a-held-gain.md) | A backup saved routes that had never played |
| [bug-blink-failed-over-from-a-whole-desk](bug-blink-failed-over-from-a-whole-desk.md) | One network's blink failed over from a whole desk |
| [bug-box-ran-with-its-neighbours-key](bug-box-ran-with-its-neighbours-key.md) | A box with its neighbour's key played, and no mute reached it |
| [bug-calibration-of-an-absent-cable](bug-calibration-of-an-absent-cable.md) | A calibration for a cable that was not there gave a false lock |
| [bug-calls-that-awaited-the-store-had-no-limit](bug-calls-that-awaited-the-store-had-no-limit.md) | Calls that awaited the store had no limit |
| [bug-card-rate-never-learnt](bug-card-rate-never-learnt.md) | A card with a poor crystal clicked for ever, or played out of step unmarked |
| [bug-change-of-jacks-latency-unreported](bug-change-of-jacks-latency-unreported.md) | A change of JACK's latency lost sound with no gap |
| [bug-checker-excused-any-level-after-a-restart](bug-checker-excused-any-level-after-a-restart.md) | The checker excused any level after a restart in mid-swap |
| [bug-console-patched-a-strangers-announcement](bug-console-patched-a-strangers-announcement.md) | The console patched a stranger's announcement for a stream that was playing |
| [bug-cue-fired-by-a-provisional-time](bug-cue-fired-by-a-provisional-time.md) | A rack that started on a fast provisional time kept a cue that it had fired early |
| [bug-dead-rack-emptied-the-request-log](bug-dead-rack-emptied-the-request-log.md) | One dead rack emptied the log of requests |
| [bug-diff-missed-a-feeds-network](bug-diff-missed-a-feeds-network.md) | A diff missed a feed's move to the other network |
| [bug-empty-store-began-from-a-stale-copy](bug-empty-store-began-from-a-stale-copy.md) | An empty store gave blank racks a version that it knew to be old |
| [bug-empty-store-undid-a-second-controllers-work](bug-empty-store-undid-a-second-controllers-work.md) | After a lost store and a jump back, a waiting request undid a second controller's work |
| [bug-every-mute-waited-for-a-dead-standby](bug-every-mute-waited-for-a-dead-standby.md) | Every mute waited for a dead standby |
| [bug-export-left-the-wrong-microphone](bug-export-left-the-wrong-microphone.md) | An applied export left the wrong microphone on the PA |
| [bug-export-needed-the-plants-wav](bug-export-needed-the-plants-wav.md) | An export could not be applied from the crew's machine |
| [bug-fast-card-sends-chopped-sound](bug-fast-card-sends-chopped-sound.md) | A card that ran too fast, or freewheeled, was sent as chopped sound under PROTECTED |
| [bug-feed-restart-taken-for-a-replay](bug-feed-restart-taken-for-a-replay.md) | A feed that began again with the same numbers and new sound was silent for up to 6 s |
| [bug-feed-takes-a-timers-sawtooth-for-drift](bug-feed-takes-a-timers-sawtooth-for-drift.md) | A feed from a sender on a timer ran away in pitch and delay |
| [bug-feed-that-slows-plays-on](bug-feed-that-slows-plays-on.md) | A feed whose sender dropped to 44.1 kHz played on, 8.8% sharp |
| [bug-feed-wants-exact-timestamps](bug-feed-wants-exact-timestamps.md) | A feed from ffmpeg lost a quarter of its sound, if ffmpeg played a Matroska file |
| [bug-foreign-stream-on-the-control-port](bug-foreign-stream-on-the-control-port.md) | A foreign stream on port 5320 was accepted, and never played |
| [bug-gaps-that-the-standby-played](bug-gaps-that-the-standby-played.md) | A first lane reported gaps that its standby had played |
| [bug-guest-led-a-stock-election](bug-guest-led-a-stock-election.md) | In a plant with keys, a guest at a wall socket led a stock election |
| [bug-half-done-restore-became-refused](bug-half-done-restore-became-refused.md) | A half-done restore became refused |
| [bug-hold-overflowed-the-ring](bug-hold-overflowed-the-ring.md) | A stall of control across a cue overflowed the ring |
| [bug-hung-disk-raised-no-alarm](bug-hung-disk-raised-no-alarm.md) | A disk that hung stopped a rack's changes, with no alarm |
| [bug-jitter-stops-a-trunks-repairs](bug-jitter-stops-a-trunks-repairs.md) | Jitter or random loss stopped a trunk's repairs |
| [bug-keep-cut-the-other-sides-scenes](bug-keep-cut-the-other-sides-scenes.md) | `show keep` cut the other side's scenes unasked |
| [bug-key-change-held-up-a-mute](bug-key-change-held-up-a-mute.md) | A change of keys on a slow disk held up a mute |
| [bug-keys-were-retired-without-an-unheard-switch](bug-keys-were-retired-without-an-unheard-switch.md) | Keys were retired without a switch that this run of the controller had not heard |
| [bug-late-card-said-to-be-gone](bug-late-card-said-to-be-gone.md) | `status` said that a stream was not being sent when its card was only late |
| [bug-late-desk-never-fails-over](bug-late-desk-never-fails-over.md) | A late desk dropped out again and again, and never failed over |
| [bug-late-request-altered-a-proved-cue](bug-late-request-altered-a-proved-cue.md) | A late lock or apply altered an armed change that was then acknowledged |
| [bug-late-retry-and-receipts-that-said-too-little](bug-late-retry-and-receipts-that-said-too-little.md) | A late retry undid an apply, or gave way to the save of any scene |
| [bug-later-foreign-group-stopped-a-restore](bug-later-foreign-group-stopped-a-restore.md) | A later foreign route stopped a restore |
| [bug-leg-with-no-grandmaster](bug-leg-with-no-grandmaster.md) | A leg that heard no grandmaster raised no alarm |
| [bug-lost-store-accepted-a-retired-key](bug-lost-store-accepted-a-retired-key.md) | A controller that had lost its store accepted a retired key until a box told it otherwise |
| [bug-manual-understates-a-feeds-gap](bug-manual-understates-a-feeds-gap.md) | The manual understated the gap that a feed's lost packet leaves |
| [bug-mute-judged-at-hand-over](bug-mute-judged-at-hand-over.md) | A mute for want of a lock silenced the wrong samples, and a take |
| [bug-mute-moved-under-a-finger](bug-mute-moved-under-a-finger.md) | On a phone, a tap for a gain muted the output |
| [bug-named-delay-was-not-set](bug-named-delay-was-not-set.md) | A delay that a file named was not set, if it was the device's |
| [bug-nmos-activation-outlived-a-reset](bug-nmos-activation-outlived-a-reset.md) | A scheduled NMOS activation fired after `show reset` |
| [bug-off-rate-card-late-by-its-buffer](bug-off-rate-card-late-by-its-buffer.md) | A card that was 0.8% slow played 17 samples late |
| [bug-one-rack-set-the-controllers-time](bug-one-rack-set-the-controllers-time.md) | One rack on a provisional time set the controller's time |
| [bug-previewed-extract-wrote-the-show](bug-previewed-extract-wrote-the-show.md) | A preview wrote over the show file |
| [bug-recall-beside-a-lock-saved-the-old-route](bug-recall-beside-a-lock-saved-the-old-route.md) | A recall beside a lock left the old route in the table |
| [bug-recall-undid-a-partial-revert](bug-recall-undid-a-partial-revert.md) | A recall undid a revert of part of a route |
| [bug-removed-backup-played-on-under-a-swap](bug-removed-backup-played-on-under-a-swap.md) | A backup source played on after its removal was acknowledged |
| [bug-repeated-restore-was-acknowledged-early](bug-repeated-restore-was-acknowledged-early.md) | A repeated restore was acknowledged before its show was saved |
| [bug-reset-left-a-scene-active](bug-reset-left-a-scene-active.md) | OSC named a scene whose recall a reset had ended |
| [bug-restore-forgot-a-named-delay](bug-restore-forgot-a-named-delay.md) | A restore forgot that the crew had named a delay |
| [bug-restore-left-a-feed-on-the-later-sender](bug-restore-left-a-feed-on-the-later-sender.md) | A restore left a feed on a later sender |
| [bug-restore-lifted-a-mute-given-while-it-was-read](bug-restore-lifted-a-mute-given-while-it-was-read.md) | A restore lifted a mute that was given while its file was read |
| [bug-restore-muted-and-was-refused](bug-restore-muted-and-was-refused.md) | A restore muted the PA, and was then refused |
| [bug-restore-stopped-at-a-cut-cable](bug-restore-stopped-at-a-cut-cable.md) | With one cable cut, a restore silenced the PA |
| [bug-restore-unmuted-for-a-sender-that-was-off](bug-restore-unmuted-for-a-sender-that-was-off.md) | A sender that missed a restore played the later file at the saved level |
| [bug-restore-was-refused-for-routes-that-it-removes](bug-restore-was-refused-for-routes-that-it-removes.md) | A restore was refused for routes that it would remove |
| [bug-retry-ran-again-on-a-rack-added-again](bug-retry-ran-again-on-a-rack-added-again.md) | A retry ran again on a rack that had been removed and added again |
| [bug-revoked-token-came-back](bug-revoked-token-came-back.md) | A revoked token came back with a machine's folder, and a deleted or broken file revoked too little |
| [bug-scene-timed-by-a-time-that-had-gone-back](bug-scene-timed-by-a-time-that-had-gone-back.md) | A controller timed scenes by the old time after show time went back |
| [bug-second-sync-after-a-step](bug-second-sync-after-a-step.md) | A node said locked past the first Sync after a grandmaster stepped |
| [bug-sheet-patched-another-foreign-stream](bug-sheet-patched-another-foreign-stream.md) | An exported sheet patched another foreign stream of the same name |
| [bug-sheet-was-refused-beside-a-feed](bug-sheet-was-refused-beside-a-feed.md) | An exported sheet was refused beside a feed |
| [bug-sheets-retry-dropped-may-have-ended](bug-sheets-retry-dropped-may-have-ended.md) | A sheet's retry undid a later label |
| [bug-slips-taken-for-a-slow-feed](bug-slips-taken-for-a-slow-feed.md) | A few slips silenced a feed for seconds |
| [bug-spare-played-a-stranger-on-a-feed](bug-spare-played-a-stranger-on-a-feed.md) | A spare played a stranger on a feed, or knew the sender only on a cut leg |
| [bug-split-just-after-a-reset](bug-split-just-after-a-reset.md) | Both halves locked in a split that came just after a reset |
| [bug-stall-blamed-on-the-networks](bug-stall-blamed-on-the-networks.md) | A rack's own stall was blamed on the networks |
| [bug-stall-moves-a-change](bug-stall-moves-a-change.md) | A short stall moved a change of latency, or a scene |
| [bug-stall-starts-a-failover](bug-stall-starts-a-failover.md) | A paused rack failed over from a healthy desk |
| [bug-standby-drops-a-shorter-delay](bug-standby-drops-a-shorter-delay.md) | A standby dropped a route whose delay got shorter |
| [bug-starved-lock-recorded-late](bug-starved-lock-recorded-late.md) | A starved device's lock ended late in its records |
| [bug-stream-with-no-port-sent-as-silence](bug-stream-with-no-port-sent-as-silence.md) | A stream that had no port yet was sent as silence, so a swap to it was acknowledged |
| [bug-switches-never-found-a-controller-on-a-device](bug-switches-never-found-a-controller-on-a-device.md) | A change of keys took the time from a plant whose controller ran on a device |
| [bug-the-console-called-a-pending-mute-muted](bug-the-console-called-a-pending-mute-muted.md) | The console said "muted" of a rack that was playing |
| [bug-ticket-outlived-the-log](bug-ticket-outlived-the-log.md) | A copy of a request ran again under a ticket that had outlived the log |
| [bug-timer-stood-in-for-the-keepers](bug-timer-stood-in-for-the-keepers.md) | An old store ran an edit that another had refused, once 1.2 s had passed |
| [bug-tone-under-a-held-mute](bug-tone-under-a-held-mute.md) | A tone was acknowledged and not heard |
| [bug-trunk-drops-its-carrier-within-the-latency](bug-trunk-drops-its-carrier-within-the-latency.md) | A stall of just over a second lost sound, whatever the latency |
| [bug-trunk-repairs-feed-themselves](bug-trunk-repairs-feed-themselves.md) | One glitch of a narrow line started an endless storm of repairs |
| [bug-two-boxes-take-an-empty-seat](bug-two-boxes-take-an-empty-seat.md) | Two boxes with one name could both vote |
| [bug-unmute-under-a-swap-sounded-the-old-source](bug-unmute-under-a-swap-sounded-the-old-source.md) | An unmute sounded the old source while a swap waited |
| [bug-waking-lane-loses-sound](bug-waking-lane-loses-sound.md) | A lane that woke from a long stall lost what its standby had |
| [bug-word-clock-trusted-at-96-khz](bug-word-clock-trusted-at-96-khz.md) | `--word-clock` on a 96 kHz card put it half a period out of step |
| [bug-a-held-mute-was-saved-every-second](bug-a-held-mute-was-saved-every-second.md) | A held mute was saved every second, and outlasted its unmute |
| [bug-a-mute-with-a-reused-id-stayed](bug-a-mute-with-a-reused-id-stayed.md) | A mute that was refused for its id stayed in force |
| [bug-a-rack-never-heard-was-called-muted](bug-a-rack-never-heard-was-called-muted.md) | A rack that was never heard was called muted |
| [bug-a-standbys-copy-of-a-mute-undid-an-unmute](bug-a-standbys-copy-of-a-mute-undid-an-unmute.md) | A stalled standby's copy of a mute undid an unmute |
| [bug-an-old-copy-of-the-show-hid-a-rack](bug-an-old-copy-of-the-show-hid-a-rack.md) | An old copy of the show hid a rack from mutes |
| [bug-fake-clock-stands-still-for-a-short-timer](bug-fake-clock-stands-still-for-a-short-timer.md) | A test on the fake clock hung, with a controller's thread spinning |
| [bug-restore-left-no-room-for-a-returning-stream](bug-restore-left-no-room-for-a-returning-stream.md) | A restore passed its preview, and stopped half done for lack of room |
| [bug-restore-switched-before-its-latency-was-refused](bug-restore-switched-before-its-latency-was-refused.md) | A restore switched routes, and was then refused for a rack that had just died |
| [bug-restore-with-no-leader-lifted-a-later-mute](bug-restore-with-no-leader-lifted-a-later-mute.md) | A restore that began with no leader lifted a later mute |
| [bug-same-file-resets-a-delay-after-an-upgrade](bug-same-file-resets-a-delay-after-an-upgrade.md) | After an upgrade, the same file resets the crew's delay |
| [bug-a-dozen-slips-silence-a-feed](bug-a-dozen-slips-silence-a-feed.md) | A dozen small slips silenced a feed |
| [bug-a-silent-try-hides-the-remedy-for-tls](bug-a-silent-try-hides-the-remedy-for-tls.md) | A try that got no answer hid the remedy for a failure of TLS |
| [bug-another-shows-retirement](bug-another-shows-retirement.md) | One show's retirement of a key shut out a rack of another |
| [bug-busy-rack-misses-a-scenes-sample](bug-busy-rack-misses-a-scenes-sample.md) | On a busy machine, racks missed a scene's sample with no fault |
| [bug-control-began-before-its-lane](bug-control-began-before-its-lane.md) | A starting device had show time for 0.8 s before it sent anything |
| [bug-control-waits-for-a-starved-thread](bug-control-waits-for-a-starved-thread.md) | On full cores a device's control thread stopped for seconds |
| [bug-device-delay-resets-the-crews-after-an-upgrade](bug-device-delay-resets-the-crews-after-an-upgrade.md) | After an upgrade, a change of a device's delay reset the crew's |
| [bug-feed-waited-on-a-ramp](bug-feed-waited-on-a-ramp.md) | A feed of bursts waited up to 4 s to start, longer than `stream add` does |
| [bug-first-exchange-set-a-stalled-clocks-rate](bug-first-exchange-set-a-stalled-clocks-rate.md) | A clock took its rate from one exchange, and kept it through a stall |
| [bug-forced-version-delays-a-start](bug-forced-version-delays-a-start.md) | A night that seemed to lose an acknowledged route |
| [bug-inherited-edit-held-up-an-emergency](bug-inherited-edit-held-up-an-emergency.md) | An inherited edit held up an emergency patch |
| [bug-meter-follows-the-backup](bug-meter-follows-the-backup.md) | An output's meter showed its backup while it played the first source |
| [bug-overload-lost-evidence](bug-overload-lost-evidence.md) | An overload lost evidence, and multiplied the memory |
| [bug-reset-held-from-new-voters](bug-reset-held-from-new-voters.md) | A reset silenced its new voters, and a restart gave them a second lock |
| [bug-slip-in-the-tokens-file](bug-slip-in-the-tokens-file.md) | A slip in the tokens file revoked a token for good, and the last token could come back |
| [bug-stale-line-lets-a-token-come-back](bug-stale-line-lets-a-token-come-back.md) | While the tokens file had a revoked line, no deletion was final |
| [bug-standby-is-not-metered](bug-standby-is-not-metered.md) | Meters and the clipping alarm missed what the standby played |
| [bug-standby-keeps-a-misstamped-packet](bug-standby-keeps-a-misstamped-packet.md) | The standby kept a feed's packet that the first lane refused |
| [bug-standby-stops-covering-too-soon](bug-standby-stops-covering-too-soon.md) | A long stall of the first lane ended with a few lost packets |
| [bug-stream-cut-a-version-early](bug-stream-cut-a-version-early.md) | After a lost store, a rack cut a stream one version early |
| [bug-test-took-a-start-for-a-hang-up](bug-test-took-a-start-for-a-hang-up.md) | A test took the gap of a start for the gap of a hang-up |
| [bug-version-waited-behind-a-proof](bug-version-waited-behind-a-proof.md) | A version waited behind a proof that could not come |
| [bug-real-time-nodes-starve-the-network](bug-real-time-nodes-starve-the-network.md) | Deployed nodes in real time starved their own network |
| [bug-ten-sites-never-start](bug-ten-sites-never-start.md) | Ten sites never started |
| [bug-a-copy-of-the-show-took-dozens-of-round-trips](bug-a-copy-of-the-show-took-dozens-of-round-trips.md) | A label took a minute at a controller that was behind |
| [bug-a-desks-evidence-lasted-eleven-hours](bug-a-desks-evidence-lasted-eleven-hours.md) | A desk's evidence lasted eleven hours |
| [bug-a-devices-page-hid-gaps](bug-a-devices-page-hid-gaps.md) | A device's page hid gaps and outages |
| [bug-a-known-cut-was-blamed-for-a-dead-box](bug-a-known-cut-was-blamed-for-a-dead-box.md) | A known cut was blamed for a dead box, and routes that played were said to fail |
| [bug-a-returning-controller-said-failing](bug-a-returning-controller-said-failing.md) | A controller that had been cut off said that every route was failing |
| [bug-a-swamped-controller-blamed-the-zones](bug-a-swamped-controller-blamed-the-zones.md) | A controller that was behind said that zones had lost their power |
| [bug-a-version-came-after-its-sample](bug-a-version-came-after-its-sample.md) | At ten sites, recorders stopped apart and racks changed their latency late |
| [bug-active-scene-left-the-log](bug-active-scene-left-the-log.md) | A restarted controller forgot the active scene |
| [bug-added-again-rack-had-the-receipt](bug-added-again-rack-had-the-receipt.md) | A retry of several racks ignored a receipt that a box had handed on |
| [bug-advice-that-could-not-be-followed](bug-advice-that-could-not-be-followed.md) | Messages gave advice that could not be followed |
| [bug-advised-bandwidth-too-small](bug-advised-bandwidth-too-small.md) | The bandwidth that `deploy` advised did not carry short packets |
| [bug-aged-estimate-parts-outputs](bug-aged-estimate-parts-outputs.md) | A clock went back to an estimate that was 13 s old, and outputs echoed |
| [bug-an-armed-patch-vanished-at-a-lock](bug-an-armed-patch-vanished-at-a-lock.md) | An armed patch counted down, and vanished at a lock |
| [bug-an-nmos-salvo-lost-all-but-256](bug-an-nmos-salvo-lost-all-but-256.md) | An NMOS salvo lost all but 256 outputs of a desk |
| [bug-an-unplugged-zone-had-no-power](bug-an-unplugged-zone-had-no-power.md) | An unplugged zone was said to have no power, and its known cut vanished |
| [bug-another-folders-wav-was-taken-for-the-same](bug-another-folders-wav-was-taken-for-the-same.md) | Another folder's WAV file was taken for the one that played |
| [bug-backup-leads-with-a-time-that-it-had-left](bug-backup-leads-with-a-time-that-it-had-left.md) | Behind a trunk, a takeover skipped a millisecond of sound |
| [bug-backup-never-continues-a-provisional-time](bug-backup-never-continues-a-provisional-time.md) | A backup behind a long delay never continued a provisional time |
| [bug-big-wall-lost-pictures-at-a-recall](bug-big-wall-lost-pictures-at-a-recall.md) | A wall of many displays lost pictures at a recall |
| [bug-camera-in-another-format-was-shown](bug-camera-in-another-format-was-shown.md) | A camera in another format was shown scrambled, or torn |
| [bug-camera-was-black-after-a-bunch-of-timestamps](bug-camera-was-black-after-a-bunch-of-timestamps.md) | A right camera was black for 4 s after it stamped a backlog in a bunch |
| [bug-card-went-deaf-after-many-streams](bug-card-went-deaf-after-many-streams.md) | A card never used the ports of removed streams again |
| [bug-check-blames-routes-within-a-partitioned-pair](bug-check-blames-routes-within-a-partitioned-pair.md) | check blamed routes within a partitioned pair |
| [bug-check-forgets-a-senders-lack-of-time](bug-check-forgets-a-senders-lack-of-time.md) | The checker owed a frozen receiver what its sender had no time for |
| [bug-check-took-a-hub-without-nodes-for-off-for-ever](bug-check-took-a-hub-without-nodes-for-off-for-ever.md) | `check` took a hub without nodes to be off for ever |
| [bug-clocks-stayed-provisional-after-leaving-overlays](bug-clocks-stayed-provisional-after-leaving-overlays.md) | Clocks stayed provisional after a plant left its overlays |
| [bug-commented-zone-was-granted](bug-commented-zone-was-granted.md) | A zone behind a `#` was still granted |
| [bug-dead-box-filled-with-gains](bug-dead-box-filled-with-gains.md) | A dead box's waiting gains stopped every request that included it |
| [bug-declaration-lapses-in-a-brief-cut](bug-declaration-lapses-in-a-brief-cut.md) | A `declare-off` lapsed in a cut of one second |
| [bug-deploy-missed-a-rename-back](bug-deploy-missed-a-rename-back.md) | `deploy` moved a node that was renamed back to its first name |
| [bug-deployed-etcd-kept-its-addresses](bug-deployed-etcd-kept-its-addresses.md) | A deployed etcd did not follow its machines |
| [bug-direct-patch-of-rounded-timestamps-crackled](bug-direct-patch-of-rounded-timestamps-crackled.md) | A direct patch of a sender that rounds its timestamps crackled |
| [bug-edits-hid-that-a-show-was-upgraded](bug-edits-hid-that-a-show-was-upgraded.md) | An added stream or a restore let the same file reset a delay |
| [bug-etcd-member-started-alone-beside-a-quorum](bug-etcd-member-started-alone-beside-a-quorum.md) | A member of etcd started alone beside a quorum |
| [bug-etcd-members-differed-after-one-started-alone](bug-etcd-members-differed-after-one-started-alone.md) | The members of etcd differed after one had started alone |
| [bug-false-pages](bug-false-pages.md) | Some pages of the manual were false |
| [bug-ffmpeg-from-flac-was-off-pitch](bug-ffmpeg-from-flac-was-off-pitch.md) | A feed from ffmpeg playing FLAC was up to 1% off pitch |
| [bug-flood-of-many-streams](bug-flood-of-many-streams.md) | A sender that flooded many streams filled their receiver's link |
| [bug-fragments-left-a-route-pending-with-no-cause](bug-fragments-left-a-route-pending-with-no-cause.md) | A foreign stream in fragments stayed pending with no cause |
| [bug-half-copied-wav-looped](bug-half-copied-wav-looped.md) | A WAV that was opened while it was being copied looped its first seconds |
| [bug-handshake-hid-an-unmutes-age](bug-handshake-hid-an-unmutes-age.md) | The TLS handshake hid an unmute's age |
| [bug-hub-answers-from-another-address-than-was-called](bug-hub-answers-from-another-address-than-was-called.md) | A hub answered from another address than was called |
| [bug-igmpv1-guest-loses-a-stream](bug-igmpv1-guest-loses-a-stream.md) | A guest with IGMPv1 lost a stream that its neighbour left |
| [bug-kept-course-parts-neighbours](bug-kept-course-parts-neighbours.md) | A course kept from an earlier leader parted neighbours |
| [bug-killed-launcher-left-its-sockets](bug-killed-launcher-left-its-sockets.md) | A killed launcher left its sockets in memory |
| [bug-later-controller-could-not-start](bug-later-controller-could-not-start.md) | A second controller refused a store of its own |
| [bug-later-show-dropped-a-waiting-mute](bug-later-show-dropped-a-waiting-mute.md) | A later show from the keepers dropped a mute for an absent rack |
| [bug-live-cameras-overflowed-a-link](bug-live-cameras-overflowed-a-link.md) | Live cameras overflowed a link that they half filled |
| [bug-live-patch-overloads-a-trunk](bug-live-patch-overloads-a-trunk.md) | A live patch that overloaded a machine's trunks was accepted |
| [bug-log-shrank-a-removal](bug-log-shrank-a-removal.md) | The log gave a range of outputs as its first output |
| [bug-long-tick-flaps-the-grandmaster](bug-long-tick-flaps-the-grandmaster.md) | Transparent switches with a long tick kept losing the grandmaster |
| [bug-moved-card-input-was-summed](bug-moved-card-input-was-summed.md) | An apply that moved a card input summed two microphones |
| [bug-narrow-path-silences-a-trunk-and-blames-a-cable](bug-narrow-path-silences-a-trunk-and-blames-a-cable.md) | A narrow path silenced a trunk, and a cable was blamed |
| [bug-new-node-has-no-port-and-nothing-says-so](bug-new-node-has-no-port-and-nothing-says-so.md) | A node that an apply added had no port, and nothing said so |
| [bug-new-red-hub-cannot-start-beside-its-blue-switch](bug-new-red-hub-cannot-start-beside-its-blue-switch.md) | A new red hub could not start beside its blue switch |
| [bug-nmos-succeeded-on-one-network](bug-nmos-succeeded-on-one-network.md) | NMOS answered 200 while a network was down |
| [bug-node-in-a-time-namespace](bug-node-in-a-time-namespace.md) | A node in a time namespace got no time on a memory port, and blamed the switches |
| [bug-old-processor-is-an-illegal-instruction](bug-old-processor-is-an-illegal-instruction.md) | An old processor got "Illegal instruction" |
| [bug-old-unmute-lifted-a-later-mute](bug-old-unmute-lifted-a-later-mute.md) | A delayed unmute lifted a later mute that the rack had no date for |
| [bug-one-input-lost-sound-unreported](bug-one-input-lost-sound-unreported.md) | One input of a stream lost sound, and no gap was counted |
| [bug-one-lock-stopped-a-whole-undo](bug-one-lock-stopped-a-whole-undo.md) | One lock stopped a whole Undo |
| [bug-one-missing-wav-moved-its-neighbours](bug-one-missing-wav-moved-its-neighbours.md) | One missing WAV file moved its neighbours to a laptop |
| [bug-one-step-master-dropped](bug-one-step-master-dropped.md) | A transparent switch dropped a one-step master's Syncs |
| [bug-output-falls-silent-after-its-sender-moves](bug-output-falls-silent-after-its-sender-moves.md) | An output with no timing fell silent when its sender moved to a time with a quorum |
| [bug-rebuilt-plant-forgot-its-former-spares](bug-rebuilt-plant-forgot-its-former-spares.md) | A rebuilt plant forgot its former spares |
| [bug-refusal-said-that-it-completes](bug-refusal-said-that-it-completes.md) | A refused apply said that it would complete by itself |
| [bug-refused-thread-said-nothing](bug-refused-thread-said-nothing.md) | Most processes of a rehearsal vanished, and nothing said why |
| [bug-relative-cue-counted-from-the-answer](bug-relative-cue-counted-from-the-answer.md) | A relative time counted from the controller's answer |
| [bug-remote-site-is-blamed-on-missing-voters](bug-remote-site-is-blamed-on-missing-voters.md) | A remote site was FAILING for 80 s, and voters were blamed |
| [bug-removal-waited-with-no-remedy](bug-removal-waited-with-no-remedy.md) | An apply waited for a removed rack, and named no remedy |
| [bug-renamed-controller-could-not-start](bug-renamed-controller-could-not-start.md) | A renamed controller could not start on an empty store |
| [bug-renamed-rack-loses-its-jacks](bug-renamed-rack-loses-its-jacks.md) | A renamed rack fell silent when the switches restarted |
| [bug-repaired-hole-starts-a-failover](bug-repaired-hole-starts-a-failover.md) | A hole that a trunk repaired started a failover |
| [bug-replaced-etcd-member-could-not-be-put-back](bug-replaced-etcd-member-could-not-be-put-back.md) | A replaced member of etcd could not be put back |
| [bug-replaced-machine-that-returns-steals-the-trunks](bug-replaced-machine-that-returns-steals-the-trunks.md) | A replaced machine that returned stole the trunks |
| [bug-reset-unbound-a-feed](bug-reset-unbound-a-feed.md) | A reset let a stranger onto a feed |
| [bug-senders-own-skip-was-spliced](bug-senders-own-skip-was-spliced.md) | Sound that another maker's sender left out was spliced with no report |
| [bug-senders-that-were-off-wiped-the-show-log](bug-senders-that-were-off-wiped-the-show-log.md) | Senders that were switched off wiped the show log |
| [bug-sheet-lost-a-names-spaces](bug-sheet-lost-a-names-spaces.md) | A plant refused its own sheet, for a name that ended in a space |
| [bug-short-wait-for-a-table-was-unreported](bug-short-wait-for-a-table-was-unreported.md) | A start that waited under half a second for its table was not reported |
| [bug-show-log-lines-had-no-time](bug-show-log-lines-had-no-time.md) | The show log's first lines had no time |
| [bug-signal-ended-a-program-on-the-library](bug-signal-ended-a-program-on-the-library.md) | The signal that accepts a cable ended a program that hosts the library |
| [bug-site-that-cannot-look-up-its-hub-is-silent](bug-site-that-cannot-look-up-its-hub-is-silent.md) | A site that could not look up its hub was silent |
| [bug-slew-from-a-proposal](bug-slew-from-a-proposal.md) | A rack began on a slew that no neighbour was making |
| [bug-slewing-behind-a-trunk-is-wrong-time](bug-slewing-behind-a-trunk-is-wrong-time.md) | "Wrong time" behind a trunk, while all played |
| [bug-slower-leg-misplaced-timestamps-a-sample-out](bug-slower-leg-misplaced-timestamps-a-sample-out.md) | The slower leg's packets were misplaced if their timestamps were a sample out |
| [bug-sound-failed-beside-slow-pictures](bug-sound-failed-beside-slow-pictures.md) | An audio sink ended its pipeline beside a camera of one picture a second |
| [bug-soxs-aiff-from-a-pipe-was-refused](bug-soxs-aiff-from-a-pipe-was-refused.md) | A whole AIFF that SoX had written to a pipe was refused as cut |
| [bug-stall-overflows-a-memory-port](bug-stall-overflows-a-memory-port.md) | A stall within the latency overflowed a memory port, and then cost all of itself |
| [bug-standby-hid-missing-channels](bug-standby-hid-missing-channels.md) | The second lane's packets did not say which channels had no input |
| [bug-starved-link-carries-no-course](bug-starved-link-carries-no-course.md) | A flap elsewhere kept a sound link from carrying the common course |
| [bug-switch-keeps-a-link-rate](bug-switch-keeps-a-link-rate.md) | A switch kept a link's rate that an apply had changed |
| [bug-switch-keeps-its-first-latency](bug-switch-keeps-its-first-latency.md) | A switch kept the latency that it started with |
| [bug-switch-throttles-small-packets](bug-switch-throttles-small-packets.md) | The switch throttled small packets that `plan` admitted |
| [bug-take-over-never-works-on-trunks](bug-take-over-never-works-on-trunks.md) | On trunks, an order to take over was never obeyed |
| [bug-takeover-lost-nmos-plans-in-silence](bug-takeover-lost-nmos-plans-in-silence.md) | A takeover lost scheduled NMOS activations with no alarm |
| [bug-the-console-acted-unasked-or-looked-fresh](bug-the-console-acted-unasked-or-looked-fresh.md) | The console acted unasked, and looked fresh when it was not |
| [bug-the-console-hid-waiting-changes](bug-the-console-hid-waiting-changes.md) | The console hid changes that were waiting, and one could not be given up |
| [bug-the-console-stayed-with-a-dead-leader](bug-the-console-stayed-with-a-dead-leader.md) | The console stayed with a dead leader, and could not mute |
| [bug-tone-began-after-its-time](bug-tone-began-after-its-time.md) | A tone began after its time, once the controller was back |
| [bug-truck-never-returns-after-its-router-redials](bug-truck-never-returns-after-its-router-redials.md) | A site never returned after its router redialled |
| [bug-trunks-ignore-the-shows-dscp](bug-trunks-ignore-the-shows-dscp.md) | Trunks ignored the show's dscp |
| [bug-two-lanes-sent-a-packet-twice-in-a-row](bug-two-lanes-sent-a-packet-twice-in-a-row.md) | Two lanes sent a packet twice in a row, and ffmpeg played both |
| [bug-unicast-feed-is-policed](bug-unicast-feed-is-policed.md) | A unicast feed of over 5,000 packets a second was policed as not media |
| [bug-unlike-paths-skip-sound-after-an-outage](bug-unlike-paths-skip-sound-after-an-outage.md) | A site with unlike paths skipped sound after an outage |
| [bug-unlocked-mute-blanked-the-meters](bug-unlocked-mute-blanked-the-meters.md) | A mute for want of lock blanked the meters |
| [bug-unmute-sounded-a-former-file](bug-unmute-sounded-a-former-file.md) | An unmute sounded the tail of a stream's former file or input |
| [bug-what-if-counts-on-paths-that-give-no-lock](bug-what-if-counts-on-paths-that-give-no-lock.md) | what-if counted on paths that give no lock |
| [bug-what-if-misses-a-lossy-feeds-only-leg](bug-what-if-misses-a-lossy-feeds-only-leg.md) | what-if did not foresee silence for a lossy feed's only leg |
| [bug-apply-of-heavier-streams-overloads-a-trunk](bug-apply-of-heavier-streams-overloads-a-trunk.md) | An apply that made routed streams heavier was not held to the trunks |
| [bug-consoles-tone-began-after-its-time](bug-consoles-tone-began-after-its-time.md) | The console's tone began after its time |
| [bug-idle-connection-aged-an-unmute](bug-idle-connection-aged-an-unmute.md) | A fresh unmute was superseded on a connection that lay ready |
| [bug-keep-bound-a-feed-to-the-losers-sender](bug-keep-bound-a-feed-to-the-losers-sender.md) | `show keep` bound a feed to the losing side's sender |
| [bug-machine-that-is-off-lifts-the-trunks-limits](bug-machine-that-is-off-lifts-the-trunks-limits.md) | One machine that was off lifted the limit of every trunk |
| [bug-nmos-took-a-sender-on-red-for-off](bug-nmos-took-a-sender-on-red-for-off.md) | NMOS answered 200 for a foreign sender that reached only red |
| [bug-old-unmute-came-before-show-time](bug-old-unmute-came-before-show-time.md) | A delayed unmute lifted a later mute after a power cut |
| [bug-switch-trusts-an-old-disk](bug-switch-trusts-an-old-disk.md) | A switch kept the settings of an old disk, whatever the controller had |
| [bug-zone-commented-out-after-a-tab](bug-zone-commented-out-after-a-tab.md) | A zone that was commented out after a tab was still granted |
