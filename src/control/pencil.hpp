// A scene's sample is only pencilled in until its tables may leave. If the store is slow, it moves, for all at once.
#pragma once

#include <set>
#include <vector>

#include "control/history.hpp"
#include "control/station.hpp"

namespace corvane::control {

/// Otherwise every receiver would get its cue too late, and each would switch on a sample of its own.
class Pencil {
 public:
  /// The controller sends the tables one after another.
  static constexpr Duration kLeadForEachReceiver = 200us;

  Pencil(std::vector<Station>& stations, History& history) : stations_(stations), history_(history) {}

  /// A request for the earliest safe sample has been accepted.
  void add(const Ticket& ticket, std::vector<std::size_t> devices);

  /// If any sample is too near to be made, moves all so that each has `lead`. Returns the devices that this changed.
  std::set<std::size_t> postpone(ShowTime time, Duration lead);

  void begin_save() { saving_ = scenes_.size(); }

  /// As postpone(), and those devices' tables must not leave as they were saved. The samples that stand are final.
  std::set<std::size_t> end_save(ShowTime time, Duration lead);

 private:
  struct Scene {
    RequestKey request = 0;
    media::SampleTime at;
    std::vector<std::size_t> devices;
  };

  std::vector<Station>& stations_;
  History& history_;
  std::vector<Scene> scenes_;
  std::size_t saving_ = 0;  ///< the first so many
  int held_back_ = 0;       ///< commits in a row
};

}  // namespace corvane::control
