// The structs that both control messages and a show's document contain. Include it only in a schema.cpp.
#pragma once

#include "control/proto_mapping.hpp"
#include "media/foreign_feed.hpp"
#include "media/latency.hpp"
#include "media/stream.hpp"
#include "media/transport.hpp"
#include "timing/settings.hpp"

namespace corvane::control {

CORVANE_FIELDS(wire::Endpoint, address, port);
CORVANE_FIELDS(wire::Marks, timing, control, audio, video);
CORVANE_FIELDS(media::AudioFormat, channels, samples_per_packet);
CORVANE_FIELDS(media::VideoFormat, width, height, rate_numerator, rate_denominator, pacing);
CORVANE_CHOICES(media::Format, audio, video);
CORVANE_FIELDS(media::Flow, source, group);
CORVANE_FIELDS(media::Stream, id, format, flows, dialect, uid, sender, birth, ssrc_salt);
CORVANE_FIELDS(media::Backup, stream, first_channel, is_selected);
CORVANE_FIELDS(media::Route, stream, first_channel, channels, output, delay_samples, backup);
CORVANE_FIELDS(media::Dialect, payload_type, bits, clock_offset, second_payload_type);
CORVANE_FIELDS(media::ForeignFeed, sdp, buffer, senders);
CORVANE_FIELDS(media::Playback, from, mode, position);
CORVANE_FIELDS(media::Take, number, name, from, until);
CORVANE_FIELDS(media::Transport, changes, playback, takes);
CORVANE_FIELDS(media::LatencyChange, version, from, before);
CORVANE_FIELDS(media::OwnLatency, value, change);
CORVANE_FIELDS(media::LatencyRange, shortest, longest);
CORVANE_FIELDS(timing::Profile, election, servo, filter, domain, venue, uncalibrated, wander_ppb, drift_ppb, grace,
               standard, log_announce_interval, time_zone_minutes, frame_rate_numerator, frame_rate_denominator);

}  // namespace corvane::control
