// What operations and the passing of time do to a table. All of it is pure: the leader runs it on drafts.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/messages.hpp"
#include "control/plant.hpp"
#include "control/table/table.hpp"
#include "control/telemetry.hpp"

namespace corvane::control {

/// Whether `op` has nothing left to do in this table, so that its entry can leave the mailbox.
bool has_run(const Table& table, const proto::Op& op);

/// Runs `op` unless it has run, and leaves its receipt: a refusal if it cannot be carried out. Fire the cues first.
void step(Table& table, const proto::Op& op);

/// For the leader, of a restore. A receiver does not ask, since the others would have restored their shares by then.
Result<> check_armed_scenes_stay(const Table& before, const Table& after);

/// Fires the cues whose sample is not after `until`. True if there were any.
bool fire_cues(Table& table, media::SampleTime until);
std::optional<RequestKey> fire_next_cue(Table& table, media::SampleTime until);

/// Whether the cue has fired by a provisional time, and well before its sample by `now`, which is a surer one.
bool has_fired_early(const proto::Cue& cue, media::SampleTime now);
/// Takes back those that have, unless they have been closed. True if there were any.
bool rearm_early_cues(Table& table, media::SampleTime now);

/// Fires the cues for the earliest safe sample, as they will before a later edit of their outputs. For drafts.
void fire_imminent_cues(Table& table);

/// Whether a cue for a given time has yet to fire.
bool has_armed_change(const Table& table);

/// What each armed cue will do, in order of time.
std::vector<std::pair<const proto::Cue*, Change>> armed_changes(const Table& table);

/// Its routes, but the outgoing ones in place of each that waits for its stream.
Feeds sounding_feeds(const Table& table);

/// The table's routes as they will be once the cues up to some sample have fired.
struct Forecast {
  Outputs outputs;
  Outputs outgoing;
  std::vector<bool> cued;  ///< the outputs that a cue sets on that very sample
};
Forecast forecast(const Table& table, media::SampleTime at);

/// Selects the backup of the outputs that still have the sources of `routes`. The version stays, as no route changes.
void fail_over(Table& table, std::span<const media::Route> routes);

/// What the outputs would play if that scene were recalled now, and none were locked.
Outputs outputs_of(const Table& table, const proto::Share& share);

/// The outputs that `op` would set, before or after the cues for the earliest safe sample.
std::vector<bool> outputs_set_by(const Table& table, const proto::Op& op);

/// An armed change needs no proof until it has switched.
bool has_unproved_change(const Table& table);

/// Whether it matters that `op`, which would set `outputs`, runs only after that armed cue.
bool must_follow(const Table& table, const proto::Op& op, const std::vector<bool>& outputs, const proto::Cue& cue);

/// If `op` is a version of the show: where it would leave a later patch or delay in place of its own.
OutputsGivenWay gives_way_at(const Table& table, const proto::Op& op);

/// For people, after a stream's name.
inline std::string wrong_stream_text(const Source& source) {
  return source.name + "'s group carries another stream or format" +
         (source.stream.dialect ? " than its SDP says, or packets that are longer than a frame"
                                : "; its sender may have missed an edit of the show");
}

/// What an open receipt waits for, for people. `status` is the receiver's latest, and `silent_leg` the network on which
/// it was heard less lately.
std::string waits_for(const Table& table, const proto::Receipt& receipt, const Status& status, Leg silent_leg);

// ---- Making operations

void set_receivers(proto::Op& op, std::vector<Uid> receivers);

/// Adds `source` to those that `op` describes, and returns its key.
StreamKey name_source(proto::Op& op, const Source& source);

/// Gives `op` a version of the show, for a table that will have at most these streams when it runs.
void set_show(proto::Op& op, std::uint64_t id, std::uint64_t number, const Plant& plant, const Plant::Device& device,
              const Streams& streams);

}  // namespace corvane::control
