// All that happened to a show, as lines of JSON in a file that outlives the controller. A thread of its own writes it.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>

#include "api/json.hpp"
#include "api/outage_joiner.hpp"
#include "api/show_log_writer.hpp"
#include "base/result.hpp"

namespace corvane::api {

class ShowLog {
 public:
  static constexpr std::size_t kMostRecent = 5000;
  /// Of those, so many are kept for the controller's own entries, however many gaps the devices tell.
  static constexpr std::size_t kKeptForController = 1000;

  /// Carries on from what `file` holds.
  static Result<ShowLog> open(const std::filesystem::path& file);

  ShowLog(ShowLog&&) = default;
  ShowLog& operator=(ShowLog&&) = delete;
  ~ShowLog();

  /// Leaves out what the recent entries have of a gap already, and holds back the rest of a long outage.
  void add(Json entry, Duration now = {});
  void end_outages(Duration now);

  /// Oldest first.
  const std::deque<std::string>& recent() const { return recent_; }

  /// The last `count`, oldest first, leaving out the devices' entries before their last `from_devices`.
  Json latest(std::size_t count, std::size_t from_devices) const;

  /// The last entry of each alarm whose end the log lacks, by key.
  const std::map<std::string, Json>& open_alarms() const { return open_alarms_; }

 private:
  ShowLog() = default;

  void write(const std::vector<Json>& entries);
  void note_alarm(const Json& entry);
  bool note_if_new(Json& entry);
  void remember(std::string line);

  std::shared_ptr<ShowLogWriter> writer_;
  OutageJoiner outages_;
  std::deque<std::string> recent_;
  std::deque<std::string> earlier_;  ///< the controller's own entries before those
  /// The packets of each recent gap, by its device, time, output and first packet.
  std::unordered_map<std::string, std::uint64_t> gaps_;
  std::deque<std::string> gaps_by_age_;
  std::map<std::string, Json> open_alarms_;
};

}  // namespace corvane::api
