// Pairs each struct that is sent or stored with its message in schema.proto. docs/design/formats.md says how to add a
// field.
#include "control/leader/request_log.hpp"
#include "control/messages.hpp"
#include "control/messages.pb.h"
#include "control/request.pb.h"
#include "control/shared_schema.hpp"
#include "timing/round_trip.hpp"
#include "timing/settings.hpp"

namespace corvane::control {

// ---- Routes

CORVANE_FIELDS(Source, name, stream);
CORVANE_FIELDS(media::Tone, level, hertz, length);
CORVANE_FIELDS(Span, first, count);
CORVANE_FIELDS(FeedBackup, stream, first_channel, is_selected);
CORVANE_FIELDS(Feed, outputs, stream, first_channel, delay_samples, backup);

// ---- Telemetry

CORVANE_FIELDS(timing::ClockStatus, state, reason, bound, grandmaster, source, steps_removed, slew_left,
               unusual_utc_offset);
CORVANE_FIELDS(media::LegStats, received, lost, late, duplicates, strays);
CORVANE_FIELDS(media::RouteStats, output, stream, legs, played, gaps, damaged_frames, skew, margin, mean_skew,
               out_of_place);
/// Later causes are flags, since a build drops the whole of a status that has an enum value which it does not know.
template <>
struct mapping::Schema<media::Gap> {
  static_assert(boost::pfr::tuple_size_v<media::Gap> == 5);
  template <class Gap>
  static void members(Gap& gap, auto visit) {
    bool is_wait = gap.cause == media::GapCause::waiting;
    bool lacked_table = gap.cause == media::GapCause::no_table;
    media::GapCause cause = is_wait ? media::GapCause::lost : lacked_table ? media::GapCause::muted : gap.cause;
    visit(gap.output, CORVANE_FIELD(output));
    visit(gap.stream, CORVANE_FIELD(stream));
    visit(gap.first, CORVANE_FIELD(first));
    visit(gap.packets, CORVANE_FIELD(packets));
    visit(cause, CORVANE_FIELD(cause));
    visit(is_wait, CORVANE_FIELD(is_wait));
    visit(lacked_table, CORVANE_FIELD(lacked_table));
    if (lacked_table) cause = media::GapCause::no_table;
    if constexpr (!std::is_const_v<Gap>) gap.cause = is_wait ? media::GapCause::waiting : cause;
  }
};
CORVANE_FIELDS(InputReading, stream, peaks);
CORVANE_FIELDS(media::FeedStatus, stream, state, drift, buffer, is_whole, has_rival, senders, other, second_other,
               is_disputed);
CORVANE_FIELDS(LineCheck, tones, silent, clipping, short_of_a_card);
CORVANE_FIELDS(media::Thumbnail, width, height, pixels);
CORVANE_FIELDS(media::Reading, output, peaks, picture);
CORVANE_FIELDS(SoundSystem, input, output);
CORVANE_FIELDS(media::FeedClock, stream, behind, drift, is_unplayable);
CORVANE_FIELDS(Health, clock, carrier, routes, sound_system, lane_takeovers, line_check, unselected_sources,
               wrong_clocks);
CORVANE_FIELDS(CarrierChanged, leg, up);
CORVANE_FIELDS(IncidentsLost, count);
CORVANE_CHOICES(decltype(Incident::what), powered_up, clock, carrier, gap, lost);
CORVANE_FIELDS(Incident, at, what, last_of_several);
CORVANE_FIELDS(SavedGaps, receiver, gaps);
CORVANE_FIELDS(timing::PortFault, kind, domain);
CORVANE_FIELDS(PortReport, carrier, answered, bits_in, bits_out, untrusted_growth, fault, card_has_failed);
CORVANE_FIELDS(timing::ReferenceStatus, state, ahead);

// ---- Round trips

CORVANE_FIELDS(timing::RoundTrip, acceptances, shortest_ns);
CORVANE_FIELDS(timing::ProvenPathError, error_ns, reach_ns);
CORVANE_FIELDS(timing::RememberedLink, port, neighbour, round_trip, conviction);
CORVANE_FIELDS(timing::Seat, generation, holder, settled, away, request, defended, known_to);
CORVANE_FIELDS(timing::LinkMemory, venue, links, completed_replacement, declaration, declared_on, voter_list,
               is_list_confirmed, seats);

// ---- Keys

CORVANE_FIELDS(KeyGeneration, number, secret, plant, retired);
CORVANE_FIELDS(Keyring, box, generations, plant_id);
CORVANE_FIELDS(KeyState, oldest, newest, saved, retired_before);

// ---- The show

CORVANE_FIELDS(timing::Cabling, to, round_trip, further_calibration, allowance);
CORVANE_FIELDS(timing::PortSettings, calibration, switches_between, unaware_between, cabling, tie, far_clock, far_port);
CORVANE_FIELDS(timing::Pledgers, own, count, list);
CORVANE_FIELDS(timing::Settings, identity, role, priority1, priority2, has_reference, ports, voter, voters,
               added_voters, voter_list, replacement, replaced_seats, grandmaster, grandmasters, is_from_file,
               is_catching_up, shows_copies, withholds_vote, has_devices, pledgers, stamp_noise, profile);
CORVANE_FIELDS(ShowId, uid, version, digest);
CORVANE_FIELDS(Input, source, wav, wav_name, card_inputs, labels, feed, skew_window);
CORVANE_FIELDS(FileRoute, name, route, backup_name);
CORVANE_FIELDS(media::CatchUpLimits, safe_percent, most_percent);
CORVANE_FIELDS(NodeSettings, transport, show, show_name, uid, name, has_controller, timing, latency, mute_when_unlocked,
               outputs, inputs, file_routes, retired, latency_change, dscp, start, catch_up, output_labels, own_latency,
               own_latencies);
CORVANE_FIELDS(StreamRate, group, bits_per_second);
CORVANE_FIELDS(SwitchLine, name, bits_per_second, buffer_bytes, streams);
CORVANE_FIELDS(Forwarding, latency, marks, timing_priority, refused_clocks, unicast_feeds, lines);
CORVANE_FIELDS(SwitchSettings, version, timing, neighbours, latency, refused_with_keys, forwarding, show);
CORVANE_FIELDS(Beacon, life, sequence, red_address, blue_address, claim);
CORVANE_FIELDS(SettingsRecord, box, settings);

// ---- Control messages

CORVANE_FIELDS(Challenge, life, count);
CORVANE_FIELDS(Poll, challenge, device, incidents_taken, is_crowded, catch_up, gap_interval);
CORVANE_FIELDS(Playing, feed, arriving, proved_on_both, proved_on_one, wrong_stream, unselected_arriving,
               unselected_lacks_input);
CORVANE_FIELDS(ShowSwitch, version, serial, from);
CORVANE_FIELDS(HeldMute, request, digest, outputs);
CORVANE_FIELDS(Status, echo, device, sequence, session, time, disk_trouble, confirmed, playing, health, first_incident,
               incidents, show, saved_show, show_switch, not_understood, differing_copies, catch_up, open_gaps,
               held_mutes, patches_by_output, held_requests);
CORVANE_FIELDS(SwitchHardware, ptp, lines, bandwidth, mtu);
CORVANE_FIELDS(StatusReport, life, sequence, clock, calendar_error, ports, readings, keys, last_order, reference,
               software_stamps, saved_settings, echo, inputs, build, card, feeds, hardware);
CORVANE_FIELDS(Order, id, button, port, life, sequence);
CORVANE_FIELDS(KeyUpdate, encrypted, oldest, life);
CORVANE_CHOICES(Message, poll, status, status_report, glance, key_update, order, beacon, switch_settings, show_report,
                show_directive, invite, hello, grant, table_report, ops, release, early_mutes);

// ---- Requests

CORVANE_FIELDS(Edit, verb, receiver, output, stream, first_channel, channels, delay_samples, foreign, announced,
               if_version);
CORVANE_FIELDS(OutputEdit, receiver, output, channels, setting, value, tone);
CORVANE_FIELDS(SaveScene, name, receivers, routes);
CORVANE_FIELDS(Patch, edits, together, restores, scenes, purpose, is_probe, settings);
CORVANE_FIELDS(RecallScene, name, keeps_delays);
CORVANE_FIELDS(DeleteScene, name);
CORVANE_FIELDS(Withdraw, request);
CORVANE_FIELDS(Label, name, index, text, of);
CORVANE_FIELDS(ApplyShow, file, base, may_remove, purpose, needs_box, switched_off, mistake, if_removals, kind, side,
               labels, then_patched, is_patched_first);
CORVANE_CHOICES(Action, patch, save_scene, recall_scene, delete_scene, apply_show, withdraw);
CORVANE_FIELDS(Request, id, who, action, at, emergency, offset, ticket, is_half_done, may_have_ended, has_new_id, age,
               age_is_exact, forbidden);
CORVANE_FIELDS(Progress, receiver, outcome, reason, version, from, late, outputs);
CORVANE_FIELDS(Loss, receiver, output, channels, stream, scene, armed, why);
CORVANE_FIELDS(Reply, id, outcome, refusal, reason, order, at, receivers, losses, ticket, wait);

// ---- The controller's store

CORVANE_FIELDS(ReceiverOutputs, receiver, outputs);
CORVANE_FIELDS(RequestLog::Entry, reply, time, who, what, digest, patched, patched_at, receivers, awaits_all, recalls,
               withdraws, is_half_done, awaits_keepers, may_have_run);

// ---- What is sent, stored or digested as a whole

CORVANE_CODEC(Message, mapped::Message);
CORVANE_CODEC(SavedGaps, mapped::SavedGaps);
CORVANE_CODEC(Source, mapped::Source);
CORVANE_CODEC(media::Tone, mapped::Tone);
CORVANE_CODEC(Request, mapped::Request);
CORVANE_CODEC(Reply, mapped::Reply);
CORVANE_CODEC(RequestLog::Entry, mapped::LogEntry);
CORVANE_CODEC(SwitchSettings, mapped::SwitchSettings);
CORVANE_CODEC(NodeSettings, mapped::NodeSettings);
CORVANE_CODEC(SettingsRecord, mapped::SettingsRecord);
CORVANE_CODEC(KeyGeneration, mapped::KeyGeneration);
CORVANE_CODEC(timing::LinkMemory, mapped::LinkMemory);
CORVANE_CODEC(Keyring, mapped::Keyring);
CORVANE_CODEC(std::uint64_t, mapped::Number);
CORVANE_CODEC(std::string, mapped::Text);

}  // namespace corvane::control
