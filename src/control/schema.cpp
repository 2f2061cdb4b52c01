// Pairs each struct that is sent or stored with its message in schema.proto. docs/formats.md says how to add a field.
#include "control/history.hpp"
#include "control/ledger.hpp"
#include "control/messages.hpp"
#include "control/refusals.hpp"
#include "control/schema.pb.h"
#include "control/shared_schema.hpp"
#include "control/show/show_client.hpp"
#include "timing/round_trip.hpp"
#include "timing/settings.hpp"

namespace corvane::control {

// ---- Tables

CORVANE_FIELDS(Source, name, stream);
CORVANE_FIELDS(Span, first, count);
CORVANE_FIELDS(Feed, outputs, stream, first_channel, delay_samples);
CORVANE_FIELDS(Change, cleared, added);
CORVANE_FIELDS(Step, verb, feed, only_if_playing, cut);
CORVANE_FIELDS(Cue, at, scheduled, request, change, id, scene, steps);
CORVANE_FIELDS(Withdrawal, request, at);
CORVANE_FIELDS(FiredCues, requests);
CORVANE_FIELDS(Share, scene, feeds);
CORVANE_FIELDS(TableId, version, hash);
CORVANE_FIELDS(Table, receiver, version, parent, feeds, cues, shares, sources, recent, withdrawn);
CORVANE_FIELDS(Page, number, requests);
CORVANE_FIELDS(Edited, version, request, outputs);
CORVANE_FIELDS(EditsMade, table, since, edits, folded);

// ---- Telemetry

CORVANE_FIELDS(timing::ClockStatus, state, reason, bound, grandmaster, source, steps_removed, slew_left);
CORVANE_FIELDS(media::LegStats, received, lost, late, duplicates, strays);
CORVANE_FIELDS(media::RouteStats, output, stream, legs, played, gaps, damaged_frames, skew, margin, mean_skew,
               out_of_place);
CORVANE_FIELDS(media::Gap, output, stream, first, packets, cause);
CORVANE_FIELDS(media::Thumbnail, width, height, pixels);
CORVANE_FIELDS(media::Reading, output, peaks, picture);
CORVANE_FIELDS(Health, clock, carrier, routes);
CORVANE_FIELDS(CarrierChanged, leg, up);
CORVANE_FIELDS(IncidentsLost, count);
CORVANE_CHOICES(decltype(Incident::what), powered_up, clock, carrier, gap, lost);
CORVANE_FIELDS(Incident, at, what);
CORVANE_FIELDS(SavedGaps, receiver, gaps);
CORVANE_FIELDS(PortReport, carrier, answered, bits_in, bits_out, untrusted_growth);
CORVANE_FIELDS(timing::ReferenceStatus, state, ahead);

// ---- Round trips

CORVANE_FIELDS(timing::RoundTrip, acceptances, shortest_ns);
CORVANE_FIELDS(timing::ProvenPathError, error_ns, reach_ns);
CORVANE_FIELDS(timing::RememberedLink, port, neighbour, round_trip, conviction);
CORVANE_FIELDS(timing::Seat, generation, holder, settled, away, request, defended, known_to);
CORVANE_FIELDS(timing::AddedSeats, voter_list, seats);
CORVANE_FIELDS(timing::LinkMemory, venue, links, completed_replacement, declaration, declared_on, voter_list,
               is_list_confirmed, seats);

// ---- Keys

CORVANE_FIELDS(KeyGeneration, number, secret, plant, retired);
CORVANE_FIELDS(Keyring, box, generations, plant_id);
CORVANE_FIELDS(KeyState, oldest, newest, saved, retired_before);

// ---- The show

CORVANE_FIELDS(timing::Cabling, to, round_trip, further_calibration, allowance);
CORVANE_FIELDS(timing::PortSettings, calibration, switches_between, unaware_between, cabling, tie, far_clock, far_port,
               far_switch);
CORVANE_FIELDS(timing::Pledgers, own, count, list, switches, own_switch);
CORVANE_FIELDS(timing::Settings, identity, role, priority1, priority2, has_reference, ports, voter, voters,
               added_voters, voter_list, replacement, replaced_seats, grandmaster, grandmasters, is_from_file,
               is_catching_up, has_devices, pledgers, stamp_noise, profile);
CORVANE_FIELDS(ShowId, uid, version, digest);
CORVANE_FIELDS(Prelude, apply, last_ended, open, cues);
CORVANE_FIELDS(AppliedPart, receiver, operation, prelude);
CORVANE_FIELDS(Quorum, nodes, needed);
CORVANE_FIELDS(Removal, receiver, request, version, streams, boxes);
CORVANE_FIELDS(StoredShow, uid, version, document, recent, parts, acknowledged, builds_on, ancestors, quorums, altered,
               spares, earlier_parts, refused, removals);
CORVANE_FIELDS(media::NameFilter, low, high);
CORVANE_FIELDS(media::Naming, stream, name, reused, siblings, fingerprints, is_displaced);
CORVANE_FIELDS(Input, source, wav, wav_name, fingerprints, card_inputs);
CORVANE_FIELDS(NodeSettings, show, show_name, uid, name, has_controller, timing, latency, mute_when_unlocked, outputs,
               inputs, first_table, retired, latency_change, namings, dscp, start, fingerprints, wrong_inputs);
CORVANE_FIELDS(SwitchSettings, version, timing, neighbours, latency);
CORVANE_FIELDS(CopyId, show, digest, size);
CORVANE_FIELDS(CopyChunk, copy, offset, bytes);
CORVANE_FIELDS(ShowReport, life, sequence, box, is_grandmaster, uid, show, saved, has_disk, answered, copy, receiving,
               received, chunk, in_service, stands_by, echo, not_understood, disk_trouble, file_show, input_trouble,
               outdated, sends_tags, added_seats, red_card, blue_card);
CORVANE_FIELDS(ShowDirective, life, show, settings, chunk, wants_chunk, sequence, challenge, stand_by, release,
               added_seats);
CORVANE_FIELDS(Beacon, life, sequence, red_address, blue_address, hears_earlier_build);
CORVANE_FIELDS(ShowClient::Record, box, settings);
CORVANE_FIELDS(ShowClient::Copy, id, bytes);

// ---- Control messages

CORVANE_FIELDS(Leader, epoch, life);
CORVANE_FIELDS(Challenge, life, count);
CORVANE_FIELDS(Directive, leader, count, device, table, wants_table, current, incidents_taken, pages, wants_pages,
               batch, is_crowded, edits, outgoing, has_all_outgoing);
CORVANE_FIELDS(Release, leader, batch);
CORVANE_FIELDS(Switch, serial, version, cues_until, from, deferred);
CORVANE_FIELDS(Playing, feed, arriving, proved_on_both, proved_on_one, wrong_stream);
CORVANE_FIELDS(Status, echo, device, sequence, leader, time, table, synced, disk_trouble, confirmed, pages, switches,
               playing, health, first_incident, incidents, show, saved_show, not_understood, confirmed_under,
               held_aside, fired, differing_copies);
CORVANE_FIELDS(Handover, controller, device, table, pages, edits);
CORVANE_FIELDS(StatusReport, life, sequence, clock, calendar_error, ports, readings, keys, last_order, reference,
               software_stamps, saved_settings, echo);
CORVANE_FIELDS(Order, id, button, port, life, sequence);
CORVANE_FIELDS(KeyUpdate, encrypted, oldest, life);
CORVANE_CHOICES(Message, directive, status, handover, bulletin, glance, key_update, order, show_report, show_directive,
                beacon, switch_settings, release);

// ---- Requests

CORVANE_FIELDS(Edit, verb, receiver, output, stream, first_channel, channels, delay_samples, foreign, announced);
CORVANE_FIELDS(Patch, edits, together);
CORVANE_FIELDS(SaveScene, name, receivers, routes);
CORVANE_FIELDS(RecallScene, name);
CORVANE_FIELDS(DeleteScene, name);
CORVANE_FIELDS(Withdraw, request);
CORVANE_FIELDS(ApplyShow, file, base, may_remove, purpose, needs_box, switched_off, mistake, if_removals);
CORVANE_CHOICES(Action, patch, save_scene, recall_scene, delete_scene, apply_show, withdraw);
CORVANE_FIELDS(Request, id, who, action, at, emergency, offset);
CORVANE_FIELDS(Progress, receiver, outcome, reason, version, from, late);
CORVANE_FIELDS(Loss, receiver, output, channels, stream, scene, armed, why);
CORVANE_FIELDS(Reply, id, outcome, refusal, reason, order, at, receivers, losses);

// ---- The controller's store

CORVANE_FIELDS(Receipt, request, outcome, digest, parts);
CORVANE_FIELDS(Steps, list);
CORVANE_FIELDS(SaveShare, scene, feeds);
CORVANE_FIELDS(Ticket, request, part, at, scheduled, emergency, show, digest, parts);
CORVANE_CHOICES(decltype(Operation::deed), steps, save_share, recall_scene, delete_scene, withdrawal, lost);
CORVANE_FIELDS(Operation, deed, ticket, admitted, inherited, foreign, id, accepted);
CORVANE_FIELDS(Awaited, ticket, change, version, settled, held_until, verdict, reason, revision, deadline, proved);
CORVANE_FIELDS(Ledger::Undo, apply, show, table);
CORVANE_FIELDS(Ledger::Record, table, queued, awaited, fingerprint, streams, unacknowledged, receipts, in_service_under,
               undos, taken, may_be_old, unedited_since, folded, fired, preludes, listed_since, edits,
               ends_with_removal, outgoing, has_all_outgoing);
CORVANE_FIELDS(ReceiverOutputs, receiver, outputs);
CORVANE_FIELDS(History::Entry, reply, time, who, what, digest, patched, patched_at);
CORVANE_FIELDS(Refusals::Entry, number, request, digest, reply);
CORVANE_FIELDS(UnsaidWord, reply, digest, receipt, quorums, or_else);

// These decide what is played. A build that skipped part of one would play something else, and report success.
template <>
inline constexpr bool mapping::kMustUnderstand<Table> = true;
template <>
inline constexpr bool mapping::kMustUnderstand<Operation> = true;

// ---- What is sent, stored or digested as a whole

CORVANE_CODEC(Message, proto::Message);
CORVANE_CODEC(Table, proto::Table);
CORVANE_CODEC(FiredCues, proto::FiredCues);
CORVANE_CODEC(EditsMade, proto::EditsMade);
CORVANE_CODEC(Page, proto::Page);
CORVANE_CODEC(SavedGaps, proto::SavedGaps);
CORVANE_CODEC(Source, proto::Source);
CORVANE_CODEC(Request, proto::Request);
CORVANE_CODEC(Ledger::Record, proto::LedgerRecord);
CORVANE_CODEC(History::Entry, proto::LogEntry);
CORVANE_CODEC(Refusals::Entry, proto::RefusalEntry);
CORVANE_CODEC(UnsaidWord, proto::UnsaidWord);
CORVANE_CODEC(SwitchSettings, proto::SwitchSettings);
CORVANE_CODEC(StoredShow, proto::StoredShow);
CORVANE_CODEC(ShowClient::Record, proto::SettingsRecord);
CORVANE_CODEC(ShowClient::Copy, proto::CopyRecord);
CORVANE_CODEC(KeyGeneration, proto::KeyGeneration);
CORVANE_CODEC(timing::AddedSeats, proto::AddedSeats);
CORVANE_CODEC(timing::LinkMemory, proto::LinkMemory);
CORVANE_CODEC(Keyring, proto::Keyring);
CORVANE_CODEC(std::uint64_t, proto::Number);
CORVANE_CODEC(std::string, proto::Text);

}  // namespace corvane::control
