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

  /// What to add to the estimate to get the mean of it and an equally good second path, which has less noise.
  Duration second_opinion{};
};

class Selection {
 public:
  explicit Selection(const Settings& settings);

  /// The best path to the best leader that any neighbour offers.
  std::optional<Source> choose(std::span<const Port> ports, LocalTime now);

 private:
  struct Offer {
    const Neighbour* neighbour;
    Estimate estimate;
    double distance;  ///< from the leader's time, now
    bool fresh;
    bool convicted = false;
  };

  void gather(std::span<const Port> ports, LocalTime now);
  const Offer& best() const;
  void convict(LocalTime now);
  Source cross_check(const Offer& chosen, LocalTime now) const;

  const Settings& settings_;
  std::vector<Offer> offers_;
  const Neighbour* last_choice_ = nullptr;
};

}  // namespace corvane::timing
