# `corvane check` broke promises on right nights

| Seen | Cause | Fix | Test, with the violation that it still catches |
|---|---|---|---|
| A cue fired as its receivers booted after a blackout: "a route that nobody asked for" | Show time had jumped past the cue. The checker knew that only from an acknowledgement, and the store was lost | A cue may also switch once its receiver's own show time is within 0.5 s of it | `test_a_cue_falls_due_by_its_receivers_time_...`: a cue whose time has not come |
| A grandmaster that an apply had added again "had not taken over" | It leads under a new identity, which the manifest lacks | An unknown identity is that of the grandmaster which names it while it follows no port | `test_a_grandmaster_that_an_apply_added_again_...`: a device that names any other |
| 14 devices "did not follow" a new leader, just before their machine died (F30) | They were held to their last word through the records that the death took | They are judged only as far as their records go | `test_a_device_is_held_to_an_election_only_as_far_as_its_records_go`: one that is late within them |
| An apply took outputs from a receiver that was off, and "its removal could not reach both networks" (`--edits --stores --keys --armed` 77102134) | The route was the crew's, and an old store had never heard of it. That excused an apply's other changes, but not a removal | It excuses a removal too, from outputs that no file routes | `test_an_apply_need_not_wait_to_remove_...`: the same with the store kept |
| In a native rehearsal, 120 packets inside a silent cut of both cables were "owed" | No record said that the cut took them. We infer that the bridges had stopped sending them | There a whole cut takes what is stamped within it, with or without a record | `test_a_silent_cut_on_the_kernels_bridges_...`: a packet on either side |
| On a real show, true reports of a stalled JACK server were "played, and a gap was reported" | The card lost packets after their hand-over | An `overrun` counts as missed | `test_packets_that_a_stalled_card_lost_...`, and `invent_a_gap` for any other cause |
| A receiver fired a cue whose withdrawal named it as late: "a route that nobody asked for" | After a lost store, a retry of the withdrawal named nobody, and the stricter word counted | A retry of an acknowledged withdrawal adds nothing | `test_only_the_first_acknowledgement_of_a_withdrawal_...`: a first word that names nobody |
| An edit split a route just before an armed removal, and the rest played on (`--copies --keys --armed` 88100018, 88100066) | A cue is listed 0.5 s early, so it always met the whole route | It may also meet a route that was added before its turn | `test_an_armed_removal_leaves_the_rest_of_its_route_...`: a split after its time |
| A feed's route "never played" (night 810000065) | The guest that sends the feed was off. This rule looked only at the path from the converter, though gaps were already excused as `lost-feed` | The 3 s do not run while the feed is lost | `TheChecker.OwesNoSoundFromAFeedWhoseSenderIsNeverOn`, and `CatchesAFeedThatArrivesAndNeverPlays` |
| An output "was not muted, unlike its table" (night 810000499) | A muted rack was removed and added again, which makes a new node. It lost its controller before it had a table, and played that version's routes. The checker allowed those, but owed the removed node's mute | While it may play those routes it may have no settings, but only if a version since its last table lacked the node | `test_that_node_has_no_level_while_it_waits_for_its_first_table`: a gain that nobody asked for |

**Cost.** None.

It also **aborted** where a controller with another file was killed in the very instant of its power-up, as can happen in lockstep. Such a life is now
passed over (`test_a_controller_that_is_killed_in_the_instant_of_its_power_up_gets_a_verdict`).
