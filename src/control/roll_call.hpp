// A new leader may find scenes whose sample has gone. It asks who was armed, and gives the rest one new sample.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/pencil.hpp"

namespace corvane::control {

/// Otherwise each would switch as its table came. Devices are positions in Plant::devices.
class RollCall {
 public:
  RollCall(std::vector<Station>& stations, History& history, Pencil& pencil)
      : stations_(stations), history_(history), pencil_(pencil) {}

  /// Once the store has been read.
  void open();

  /// No other scene may be given a sample meanwhile, or it could overtake these.
  bool is_open() const { return !called_.empty(); }

  /// Its table must be neither changed nor sent.
  bool waits_for(std::size_t device) const { return called_.contains(device); }

  /// Its table must not be sent as it was saved.
  bool withholds(std::size_t device) const;

  /// Some receivers may be out of this controller's reach until then, so their time to answer counts from it.
  void count_from(LocalTime time) { counts_from_ = time; }

  /// Begins the call, unless it has begun. Returns the devices that are to be asked again.
  std::set<std::size_t> begin(LocalTime now);

  /// Returns the devices that it has finished with, which need a commit.
  std::set<std::size_t> run(Leader leader, ShowTime time, Duration lead, LocalTime now);
  LocalTime due() const { return is_open() ? closes_ : LocalTime::never(); }

 private:
  bool has_answered(std::size_t device, Leader leader) const;
  void regroup(Leader leader, ShowTime time, Duration lead);

  std::vector<Station>& stations_;
  History& history_;
  Pencil& pencil_;
  std::map<std::size_t, media::SampleTime> called_;  ///< each with its earliest sample
  std::map<std::size_t, Revision> moved_;
  std::optional<LocalTime> counts_from_;
  LocalTime closes_ = LocalTime::never();
};

}  // namespace corvane::control
