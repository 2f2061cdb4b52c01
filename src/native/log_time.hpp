// The time of day on a node's log lines, which is in the show's time zone whatever the machine's is.
#pragma once

#include <fmt/chrono.h>
#include <spdlog/pattern_formatter.h>

#include <atomic>

namespace corvane::native {

class LogTime final : public spdlog::custom_flag_formatter {
 public:
  static void set_time_zone(int minutes_ahead_of_utc) { minutes_ahead() = minutes_ahead_of_utc; }

  void format(const spdlog::details::log_msg& message, const std::tm& /*local*/, spdlog::memory_buf_t& line) override {
    const auto time = message.time + std::chrono::minutes(minutes_ahead().load());
    fmt::format_to(std::back_inserter(line), "{:%T}", fmt::gmtime(spdlog::log_clock::to_time_t(time)));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<LogTime>(); }

 private:
  static std::atomic<int>& minutes_ahead() {
    static std::atomic<int> minutes;
    return minutes;
  }
};

}  // namespace corvane::native
