// Keeps mutes going while the leader does long work, such as an edit of the show. See journal/mutes-past-long-work.md.
#pragma once

#include <functional>
#include <vector>

#include "control/leader/mirror.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

class Outcomes;

/// A mute goes as from a controller that does not lead: the receiver holds it until the request itself has run there.
class MuteBypass {
 public:
  explicit MuteBypass(KeyServer& sender) : sender_(sender) {}

  void set_runner(LongWorkRunner runner) { runner_ = std::move(runner); }

  /// `work` may run on another thread, beside send(). So it must send nothing, and alter neither the plant's devices,
  /// nor their statuses, nor the keys.
  void run(const Plant& plant, const Mirrors& mirrors, const Outcomes& outcomes, const std::function<void()>& work);

  /// Only during run(), and only a request that does nothing but mute. One waits if its id is in the log, or if it has
  /// an earlier leader's ticket: it may never run, and a receiver would hold it. Returns to how many receivers it went.
  std::size_t send(const Request& request, std::optional<ShowVersion> up_to);

 private:
  KeyServer& sender_;
  LongWorkRunner runner_;
  Ticket ticket_ = 0;
  std::vector<RequestKey> accepted_;  ///< a copy, since the work may add to the log
  std::vector<RequestKey> refused_;
  const Plant* plant_ = nullptr;  ///< during run()
  std::vector<std::pair<const Plant::Device*, const Status*>> heard_;
};

}  // namespace corvane::control
