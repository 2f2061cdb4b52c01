// Watches a show through one controller's surveys, and says what is wrong and whether the show is safe.
#pragma once

#include "alarms/board.hpp"
#include "alarms/findings.hpp"

namespace corvane::alarms {

inline constexpr Duration kSurveyInterval = 200ms;

/// The controller reads nothing during a survey, which takes some 15 µs for each node. So a very large plant has fewer.
constexpr Duration survey_interval(std::size_t nodes) {
  return std::max<Duration>(kSurveyInterval, 150us * static_cast<std::int64_t>(nodes));
}

class Monitor {
 public:
  /// `home` is the controller. `show` outlives this.
  Monitor(const show::Show& show, NodeId home);

  /// The show has changed, and none of its lists has become shorter.
  void follow_show(NodeId home);

  /// Every survey_interval(). `now` is on any steady clock.
  std::vector<Change> observe(const Survey& survey, Duration now);

  const Assessment& assessment() const { return assessment_; }

  /// Every route, as of the last assessment.
  const std::vector<Trace>& traces() const { return traces_; }

  /// By node: how its routes fared in the last second.
  const std::vector<Beat>& beats() const { return tracer_.beats(); }

  NodeId home() const { return home_; }

  /// Empty unless the link is part of a break.
  std::optional<Duration> broken_for(LinkId link) const;

 private:
  Verdict judge(const std::optional<Alarm>& grave, Duration assessed_for, Duration now);
  Verdict assess(const Survey& survey, const Hearsay& hearsay, Duration now, std::vector<Change>& changes);
  void mark_breaks(std::span<const Break> breaks, Duration now);
  void mark_lost_ends(std::span<const Break> breaks, Duration now);
  void name_recent_failure(Duration now);
  Verdict steadied(Verdict present, Duration now);

  const show::Show& show_;
  NodeId home_;
  Tracer tracer_;
  std::vector<Trace> traces_;
  Board board_;
  Assessment assessment_;
  std::vector<Duration> broken_at_;  ///< by link: when it last was
  std::map<LinkId, Duration> broken_since_;
  std::map<NodeId, std::pair<Duration, Duration>> lost_;  ///< from when until when each was, if that is lately
  bool is_deaf_ = false;
  std::optional<Duration> listening_since_;
  std::optional<Duration> swamped_since_;
  std::optional<NodeId> last_grandmaster_;
  Duration unprotected_at_ = -1h;
  Duration failing_at_ = -1h;
  Alarm last_failure_;  ///< the routes that were failing then
};

}  // namespace corvane::alarms
