// How a scenario's crew reaches the controller: as any client would, sending again under the same id until it is told.
#pragma once

#include <string>
#include <vector>

#include "control/request.hpp"
#include "evidence/true_time.hpp"

namespace corvane::worlds {

/// The last word on a request.
struct Answer {
  std::string id;
  control::Outcome outcome{};
  Duration took{};  ///< since it was first sent
};

/// For the conductor's thread. Nothing here waits.
class Intercom {
 public:
  virtual ~Intercom() = default;

  /// Begins each request's id. A store may outlive a run, and must not take the next run's requests for retries.
  virtual std::string call_sign() const { return "crew"; }

  /// With `ahead`, the request is for that long after the first show time that a controller tells.
  virtual void send(control::Request request, std::optional<Duration> ahead, TrueTime now) = 0;

  /// Only the sim has separate stores, and controllers that share theirs need no command.
  virtual void command_to_lead(const std::vector<NodeId>& /*controllers*/, TrueTime /*now*/) {}

  /// Appends the answers that have come. Returns when to call again.
  virtual TrueTime collect(TrueTime now, std::vector<Answer>& answers) = 0;
};

/// The purpose of an empty patch that stands for a backup. An empty one that `restores` is of the last such backup.
inline constexpr char kBackUp[] = "back up";

inline bool is_backup(const control::Request& request) {
  const auto* patch = std::get_if<control::Patch>(&request.action);
  return patch && patch->purpose == kBackUp;
}

inline bool is_restore(const control::Request& request) {
  const auto* patch = std::get_if<control::Patch>(&request.action);
  return patch && patch->restores;
}

constexpr bool is_last_word(control::Outcome outcome) {
  return outcome != control::Outcome::pending && outcome != control::Outcome::unavailable;
}

}  // namespace corvane::worlds
