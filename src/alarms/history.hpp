// The last ten minutes of each node's clock and routes, a point a second, for plots.
#pragma once

#include <cmath>
#include <vector>

#include "alarms/traces.hpp"

namespace corvane::alarms {

/// What was not known is NaN.
struct Point {
  float bound_ns = NAN;
  float skew_ms = NAN;
  float margin_ms = NAN;
  PerLeg<float> loss_percent{NAN, NAN};
};

class History {
 public:
  static constexpr std::size_t kLength = 600;

  explicit History(const show::Show& show) : show_(show), times_(kLength) { follow_show(); }

  void follow_show() { points_.resize((show_.nodes.size() + 1) * kLength); }

  /// Keeps one in each second of `now`.
  void add(const Hearsay& hearsay, const std::vector<Beat>& beats, Duration now);

  /// Oldest first. Without a node, the worst of all the devices.
  std::vector<std::pair<Duration, Point>> of(std::optional<NodeId> node) const;

 private:
  const show::Show& show_;
  std::vector<Point> points_;  ///< a row for the worst, and then one for each node
  std::vector<Duration> times_;
  std::size_t count_ = 0;
};

}  // namespace corvane::alarms
