// Sends each receiver the mutes in its mailbox at once, ahead of the store and of the entries before them.
#pragma once

#include <map>

#include "control/leader/mirror.hpp"
#include "control/show/key_server.hpp"

namespace corvane::control {

/// An early mute changes no table and proves nothing: its entry still runs in its turn.
class EarlyMuteSender {
 public:
  /// The mutes in that receiver's mailbox may have changed, or the receiver may have lost them.
  void review(Uid receiver);

  /// `line_free` paces these together with the leader's other messages, which wait behind them.
  LocalTime run(const Mirrors& mirrors, const Plant& plant, KeyServer& sender, LocalTime& line_free, LocalTime now);

 private:
  std::map<Uid, Backoff> repeats_;
  LocalTime due_ = LocalTime::never();
};

}  // namespace corvane::control
