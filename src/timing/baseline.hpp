// The rate that show time would keep without a reference, held by this clock's oscillator and its neighbours' together.
//
// When a reference and one oscillator part, either may have moved. The median of three oscillators says which.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "timing/port.hpp"

namespace corvane::timing {

/// Rates are in ppb over this clock's own oscillator.
class Baseline {
 public:
  explicit Baseline(std::size_t ports) : witnesses_(ports) { rates_.reserve(ports + 1); }

  bool is_set() const { return own_.has_value(); }
  void set(double rate);
  void reset() { own_.reset(); }

  /// The rate as the oscillators have it now. Where an even number of them leave a choice, the nearest to `near`.
  double rate(std::span<const Port> ports, double near, LocalTime now);

 private:
  struct Witness {
    Life life = 0;
    double rate = 0;  ///< of the baseline, over that neighbour's oscillator
  };

  std::optional<double> own_;
  std::vector<std::optional<Witness>> witnesses_;  ///< by PortId
  std::vector<double> rates_;
};

}  // namespace corvane::timing
