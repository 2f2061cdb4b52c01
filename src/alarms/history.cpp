#include "alarms/history.hpp"

namespace corvane::alarms {
namespace {

Point point_of(const Beat& beat, float bound_ns) {
  const auto milliseconds = [](std::optional<Duration> span) {
    return span ? static_cast<float>(seconds(*span) * 1e3) : NAN;
  };
  Point point{bound_ns, milliseconds(beat.skew), milliseconds(beat.margin)};
  if (!beat.margin && beat.gaps == 0) return point;
  for (const Leg leg : kLegs) point.loss_percent[leg] = static_cast<float>(100 * beat.loss[leg]);
  return point;
}

}  // namespace

void History::add(const Hearsay& hearsay, const std::vector<Beat>& beats, Duration now) {
  if (count_ > 0 && now / 1s == times_[(count_ - 1) % kLength] / 1s) return;
  const std::size_t slot = count_++ % kLength;
  times_[slot] = now;
  Beat worst;
  float widest = NAN;
  for (NodeId node = 0; node < show_.nodes.size(); ++node) {
    const control::StatusReport* report = hearsay.from(node);
    const bool bounded = report && report->clock.bound != Duration::max();
    const float bound = bounded ? static_cast<float>(report->clock.bound.count()) : NAN;
    points_[(node + 1) * kLength + slot] = point_of(beats[node], bound);
    fold(beats[node], worst);
    if (show_.nodes[node].role == show::Role::device) widest = std::fmax(widest, bound);
  }
  points_[slot] = point_of(worst, widest);
}

std::vector<std::pair<Duration, Point>> History::of(std::optional<NodeId> node) const {
  const std::size_t row = node ? (*node + 1) * kLength : 0;
  std::vector<std::pair<Duration, Point>> points;
  for (std::size_t i = count_ - std::min(count_, kLength); i < count_; ++i) {
    points.emplace_back(times_[i % kLength], points_[row + i % kLength]);
  }
  return points;
}

}  // namespace corvane::alarms
