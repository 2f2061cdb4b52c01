// Surveys the plant a few times a second, on the server's thread, and keeps what the console and the metrics read.
// However many of them there are, the controller's thread does the same work.
#pragma once

#include <deque>

#include "alarms/history.hpp"
#include "alarms/monitor.hpp"
#include "api/controller_queue.hpp"
#include "api/time_of_day.hpp"

namespace corvane::api {

class StatusPoller {
 public:
  struct RecentGap {
    control::Incident incident;
    std::optional<int> channels;  ///< of its route then, if that was listed
  };

  struct RecentGaps {
    std::deque<RecentGap> listed;
    std::uint64_t left_out = 0;  ///< the oldest of the streams that had most
  };

  struct PastAlarm {
    alarms::Alarm alarm;
    std::vector<std::string> earlier_titles;  ///< the first few, since it may have named other boxes then
  };

  StatusPoller(const show::Show& show, NodeId home, http::Executor& server, ControllerQueue& controller_queue);

  /// Before the server starts.
  void subscribe(std::function<void(const alarms::Change&)> listener) { listeners_.push_back(std::move(listener)); }

  /// Before the server starts. Adds to each survey what only the web service knows.
  std::function<void(alarms::Survey&)> complete_survey;
  std::function<void(const alarms::Survey&)> on_survey;

  /// The show has changed, and none of its lists has become shorter.
  void follow_show(NodeId home);

  const alarms::Survey& survey() const { return survey_; }
  const alarms::Monitor& monitor() const { return monitor_; }
  const alarms::History& history() const { return history_; }

  /// On the clock of the alarms and the history.
  static Duration now();

  /// What show time was at `when`, if it is known now.
  std::optional<ShowTime> show_time_at(Duration when) const;
  TimeZone time_zone() const { return {1min * show_.timing.time_zone_minutes, utc_offset_}; }

  /// The last grandmaster, if it has not been heard since the clocks left it. It has probably died.
  std::optional<NodeId> vanished_grandmaster() const { return vanished_; }

  /// Changes when any route, or how it stands, does.
  std::uint64_t patch_digest() const { return patch_digest_ + changes_; }

  /// The latest few of each, newest first, since this controller started.
  const std::deque<PastAlarm>& cleared() const { return cleared_; }
  const std::deque<std::pair<Duration, alarms::Succession>>& successions() const { return successions_; }
  const RecentGaps& gaps_at(NodeId node) const { return gaps_[node]; }

 private:
  void look();
  void take(alarms::Survey survey);
  void note_titles();

  const show::Show& show_;
  http::Executor& server_;
  ControllerQueue& controller_queue_;
  alarms::Survey survey_;
  alarms::Monitor monitor_;
  alarms::History history_;
  std::optional<ShowTime> origin_;                           ///< of now()
  std::chrono::seconds utc_offset_ = TimeZone{}.utc_offset;  ///< by the last survey
  std::uint64_t patch_digest_ = 0;
  std::uint64_t changes_ = 0;
  std::optional<NodeId> vanished_;
  Duration vanished_age_{};                                 ///< of its last report, at the last survey
  std::map<std::string, std::vector<std::string>> titles_;  ///< that each standing alarm has had, by its key
  std::deque<PastAlarm> cleared_;
  std::deque<std::pair<Duration, alarms::Succession>> successions_;
  std::vector<RecentGaps> gaps_;
  std::vector<std::function<void(const alarms::Change&)>> listeners_;
};

}  // namespace corvane::api
