// Judges `status`: a device without a source says so within 2 s, and one with a sound path to a grandmaster has a
// time to play by within 10 s. If that grandmaster has a quorum, the device is locked by then too.
#pragma once

#include <optional>
#include <vector>

#include "checker/moments.hpp"

namespace corvane::checker {

/// It also decides how long a device that has no show time is excused from sending and playing.
class StatusJudge {
 public:
  explicit StatusJudge(CheckContext& context) : context_(context), devices_(context.node_count()) {}

  void judge(const Moment& moment);

  /// Whether, in the last moment, `node` had a sound path to a grandmaster that most voters reach.
  bool could_lock(NodeId node) const { return devices_[node].could_lock; }

  std::optional<TrueTime> first_lock(NodeId node) const { return devices_[node].first_lock; }

 private:
  /// Each time is the end of the last moment in which that was so.
  struct Device {
    TrueTime unsound;  ///< when it last had no sound path, which a leader beyond a faulty link can make so
    TrueTime had_source;
    TrueTime latest_pulse;  ///< when a grandmaster sent the latest pulse that may have come, directly or not
    TrueTime locked_or_unable;
    TrueTime had_no_time;
    TrueTime unserved;  ///< when it last had no sound path to a grandmaster, with or without a quorum
    std::optional<TrueTime> first_lock;
    std::optional<std::size_t> life_with_time;
    bool could_lock = false;
    Onset boasting;
    Onset idling;
    Onset silent;
  };

  std::vector<bool> parts_with_a_source(const Moment& moment, const Parts& parts) const;
  std::vector<bool> nodes_with_a_source(const Moment& moment, const Parts& parts) const;
  std::vector<bool> parts_with_a_quorum(const Moment& moment, const Parts& parts) const;
  std::vector<bool> parts_that_must_lock(const Moment& moment, const Parts& parts, std::vector<bool> with_quorum) const;
  std::vector<bool> parts_that_know_the_voters(const Moment& moment, const Parts& parts) const;
  bool every_device_can_pledge(const Moment& moment, const std::vector<bool>& must_lock) const;
  void note_pulses(const Moment& moment);
  void judge_admission(const Moment& moment, NodeId node);
  void judge_lock(const Moment& moment, NodeId node, TrueTime due);
  TrueTime judge_start(const Moment& moment, NodeId node, bool served);
  void excuse_start(const Moment& moment, NodeId node, TrueTime due);

  CheckContext& context_;
  std::vector<Device> devices_;
  std::vector<Spans> untold_;  ///< by node: when it may have only a file to go by
  TrueTime handed_over_by_;
};

}  // namespace corvane::checker
