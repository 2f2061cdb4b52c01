// What the leader has said to a device in this session: the operations that have yet to run, and which are released.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/messages.hpp"
#include "control/table/attachment.hpp"

namespace corvane::control {

class OpInbox {
 public:
  explicit OpInbox(Attachment& attachment) : attachment_(attachment) {}

  /// The device has attached to that life of a leader.
  void begin_session(Life leader) { said_ = {.leader = leader, .heard_on_both = said_.heard_on_both}; }
  void clear() { said_ = {}; }

  /// Of the present session. False if it has an operation that is not valid; only those before that one are kept.
  bool hear(proto::Ops&& ops);
  void hear(const proto::Release& release);

  std::deque<proto::Op>& ops() { return said_.ops; }
  const std::deque<proto::Op>& ops() const { return said_.ops; }
  /// Whether the leader has sent any Ops, even an empty one.
  bool has_heard() const { return said_.sequence.has_value(); }
  /// An Ops has come in this turn.
  bool is_new() const { return said_.is_new; }
  /// See proto::Ops.
  bool has_more() const { return said_.has_more; }
  /// The last report that the leader heard on both networks.
  std::uint64_t heard_on_both() const { return said_.heard_on_both; }
  /// Whether `op` is part of a scene that the leader has yet to release.
  bool is_held(const proto::Op& op) const { return op.batch() > said_.released; }

  /// Notes the time for each request for a tone that was not here at the last call.
  void date_tones(LocalTime now);
  /// How long a request for a tone has waited here. Zero for any other request.
  Duration take_wait_of_tone(RequestKey request, LocalTime now);

  /// Hurries a report, if the leader needs one to release what is held.
  void end_turn(LocalTime now);

 private:
  struct Lock {
    std::uint64_t batch = 0;
    std::uint64_t digest = 0;
  };

  struct Said {
    Life leader = 0;
    std::optional<std::uint64_t> sequence{};
    std::deque<proto::Op> ops{};
    bool has_more = false;
    std::map<RequestKey, LocalTime> tones_heard{};
    std::uint64_t released = 0;
    std::uint64_t heard_on_both = 0;
    bool is_new = false;
    Lock lock{};
    std::uint64_t offered = 0;  ///< the digest of the last Release's secret
  };

  void unlock();

  Attachment& attachment_;
  Said said_;
  LocalTime held_told_at_;
};

/// An operation waits for the settings of its version of the show, since they bring the latency.
inline bool has_settings_of(const Status& status, const proto::ShowPart& show) {
  return status.show.version >= show.number() || status.show.digest == show.id();
}

}  // namespace corvane::control
