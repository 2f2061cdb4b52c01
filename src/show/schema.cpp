// Pairs each struct of a show with its message in schema.proto.
#include "control/shared_schema.hpp"
#include "show/schema.pb.h"
#include "show/show.hpp"

namespace corvane::control {

CORVANE_FIELDS(show::Oscillator, error_ppm, wander_ppb);
CORVANE_FIELDS(show::Labels, texts, in_file, set_by_crew);
CORVANE_FIELDS(show::Node, name, role, kind, network, zone, ports, oscillator, priority1, priority2, reference, outputs,
               delay_samples, mute_when_unlocked, voter_in_file, voter, is_added_voter, seat, ptp, timing_priority,
               refuse_clock, uid, was, earlier_names, box, removed, first_display, displays, addresses, undescribed,
               replacement, birth, has_written_id, box_names, placed, keeper_in_file, keeper, may_lead, runs_on, labels,
               own_latency, skew_window, restored, restored_was, guest_clock);
CORVANE_FIELDS(show::LinkEnd, node, port);
CORVANE_FIELDS(show::Link, name, network, upper, lower, length_m, bits_per_second, buffer_bytes, asymmetry, calibration,
               tunnelled, removed);
CORVANE_FIELDS(show::LeftCard, device, inputs);
CORVANE_FIELDS(show::Stream, name, sender, media, wav, was, removed, wav_name, card_inputs, earlier_names,
               has_written_id, ssrc_offset, labels, restored_was, left_card, left_inputs, earlier_cards, feed,
               is_born_again);
CORVANE_FIELDS(show::Route, receiver, media, foreign_backup, pins_delay, had_named_delay);
CORVANE_FIELDS(show::ForeignRoute, name, route);
CORVANE_FIELDS(show::Show, transport, groups, name, start, latency, rehearsal_latency, skew_window, stamp_noise, venue,
               surveyed, timing, nodes, links, streams, routes, foreign_routes, uid, was, any_address, latency_change,
               dscp, is_wall_clock_rehearsal, has_kernel_stamps, voters_in_file, written_latency, has_our_switches,
               knows_named_delays);

CORVANE_CODEC(show::Show, show::proto::Show);

}  // namespace corvane::control
