// Chooses the neighbour to follow, and checks its time against every other path to the same leader.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "timing/port.hpp"

namespace corvane::timing {

struct Source {
  const Neighbour* neighbour = nullptr;
  Estimate estimate;
  std::uint16_t cost = 0;

  /// What to add to the estimate to get the mean of it and an equally good second path, which has less noise.
  Duration second_opinion{};

  /// That path's estimate, if noise explains the distance between the two.
  std::optional<Estimate> agreeing{};
};

/// A reign that this clock has given up for dead and replaced. If it comes back it is ignored for a moment, unless most
/// voters have answered it since. So a leader whose cable flaps is replaced once, and not at every flap.
struct Deposed {
  TermId reign = 0;
  ShowTime at;
  LocalTime until;

  bool bars(const LeaderTerm& other, LocalTime now) const {
    return other.id == reign && now < until && other.seniority < at;
  }
};

class Selection {
 public:
  explicit Selection(const Settings& settings);

  /// The best path to the best leader that any neighbour offers.
  std::optional<Source> choose(std::span<const Port> ports, const Deposed& deposed, LocalTime now);

 private:
  struct Offer {
    Neighbour* neighbour;
    Estimate estimate;
    double distance;  ///< from the leader's time, now
    std::uint16_t cost;
    bool fresh;
    bool convicted = false;
    double proved_error = 0;  ///< by which it was out when another path could still show that
    bool swaps = false;       ///< it took its time from this clock a moment ago

    const LeaderTerm& reign() const { return neighbour->claim().reign; }
  };

  void gather(std::span<const Port> ports, const Deposed& deposed, LocalTime now);
  void keep_best_reign();
  const Offer& best() const;
  void convict(LocalTime now);
  void review_convictions(LocalTime now);
  Source cross_check(const Offer& chosen, LocalTime now) const;

  const Settings& settings_;
  std::vector<Offer> offers_;
  const Neighbour* last_choice_ = nullptr;
  std::optional<LocalTime> convicting_since_;  ///< since when some path that looks good has been proved wrong
};

}  // namespace corvane::timing
