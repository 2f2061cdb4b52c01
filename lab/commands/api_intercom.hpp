// The crew's way to the controllers in the rig: the HTTP API, as an outside client would use it.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "cli/controller_arguments.hpp"
#include "http/client.hpp"
#include "rig/settings.hpp"
#include "worlds/intercom.hpp"

namespace corvane::cli {

class ApiIntercom final : public worlds::Intercom {
 public:
  /// It uses the first operator's token of the controllers' own, and trusts their own certificate.
  ApiIntercom(const rig::Settings& settings, const ControllerArguments& office);
  ApiIntercom(const std::vector<std::string>& apis, const std::filesystem::path& tokens,
              const std::filesystem::path& trusted);

  /// As of the last collect().
  std::size_t unanswered() const { return unanswered_; }

  std::string call_sign() const override { return call_sign_; }
  void send(control::Request request, std::optional<Duration> ahead, TrueTime now) override;
  TrueTime collect(TrueTime now, std::vector<worlds::Answer>& answers) override;

 private:
  using Clock = std::chrono::steady_clock;
  using Lines = std::vector<http::Client>;

  struct Call {
    control::Request request;
    Clock::time_point sent;
    std::optional<Duration> ahead;
    std::string backup;  ///< that it has fetched, or restores
    bool tried = false;
  };

  void work(const std::stop_token& stop);
  control::Outcome try_each_controller(Call& call, Lines& lines);

  std::string call_sign_;
  std::atomic<control::Ticket> ticket_ = 0;  ///< the latest that a leader has given
  std::string token_;
  http::Credentials certificate_;
  std::vector<http::Address> controllers_;
  std::size_t unanswered_ = 0;

  std::mutex mutex_;
  std::condition_variable_any stirred_;
  std::multimap<Clock::time_point, Call> calls_;  ///< by when each is next to be tried
  std::vector<worlds::Answer> answers_;
  std::string backup_;
  std::vector<std::jthread> workers_;
};

}  // namespace corvane::cli
