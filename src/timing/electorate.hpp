// The voters that a quorum is counted among: all of the show's, until an operator declares the missing ones off.
//
// A declaration spreads from clock to clock, and each voter that hears it adds itself. So a voter that comes back
// counts again, and every message that carries its vote also says so.
#pragma once

#include <optional>

#include "timing/votes.hpp"

namespace corvane::timing {

struct Declaration {
  std::uint32_t serial = 0;  ///< zero when there is none. A later declaration replaces an earlier one
  VoterSet on;               ///< the voters that have heard it
};

class Electorate {
 public:
  explicit Electorate(const Settings& settings);

  /// Forgets any declaration, after a change of the settings' voters.
  void reset();

  /// An operator says that every voter which does not hear of this order has no power.
  void declare(LocalTime now);

  /// Merges a neighbour's copy of a declaration. The bits are those of VoterSet::merge().
  void hear(std::uint32_t serial, std::size_t first, Bytes bits, LocalTime now);

  /// Puts a declaration in force once it has stopped growing.
  void update(LocalTime now);

  std::uint16_t size() const { return in_force_ ? in_force_->size() : settings_.voters; }
  const Declaration& declaration() const { return declaration_; }

 private:
  void open(std::uint32_t serial, LocalTime now);

  const Settings& settings_;
  Declaration declaration_;
  std::optional<LocalTime> grew_at_;  ///< while the declaration is not yet in force
  std::optional<VoterSet> in_force_;
};

}  // namespace corvane::timing
