// Judges, for `play`, that every output has its latency, and changes it on the sample that the apply recorded.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checker/check_context.hpp"

namespace corvane::checker {

/// The ledgers hold each block to the latency that its device says it has. This holds that word to the applies.
class LatencyJudge {
 public:
  explicit LatencyJudge(CheckContext& context) : context_(context) {}

  /// A LatencyChanged.
  void hear(const ReportedStatus& testimony);

  /// As the device last said.
  Duration claimed_by(const ReportedStatus& testimony) const;

  /// A route with this latency has played these stamps, and its record is dated `testimony.at`.
  void hear(const ReportedStatus& testimony, StreamId stream, Span stamps, Duration latency);

  /// The same for sound, which is also compared with the stream's other outputs.
  void hear(const ReportedStatus& testimony, const evidence::Played& played, Duration latency);

  void judge(TrueTime until);

 private:
  struct Run {
    NodeId receiver = 0;
    std::size_t life = 0;
    TrueTime at;
    StreamId stream = 0;
    Span stamps;
    Duration latency{};
  };
  struct Known {
    Duration latency{};
    bool is_about_to_change = false;
  };

  /// The samples of one life of a sender that have been played at one latency.
  struct Sounded {
    Spans all;
    Spans unmarked;
  };

  void judge(const Run& run);
  std::optional<Known> known_to(NodeId node, TrueTime at, media::SampleTime stamp,
                                std::optional<NodeId> receiver) const;
  bool may_have_own_latency(NodeId node, TrueTime at) const;

  CheckContext& context_;
  std::map<std::pair<NodeId, std::size_t>, Duration> claims_;  ///< by life
  std::vector<Run> runs_;
  std::map<std::pair<StreamId, std::optional<std::size_t>>, std::map<std::int64_t, Sounded>> sounded_;
  Spans echo_;  ///< in samples
  std::map<NodeId, Onset> wrong_;
};

}  // namespace corvane::checker
