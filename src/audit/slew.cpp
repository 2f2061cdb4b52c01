#include "audit/slew.hpp"

#include "audit/limits.hpp"
#include "audit/words.hpp"

namespace corvane::audit {
namespace {

/// The largest change within any window that ends in the last piece. The clock is straight between its points, so the
/// worst window has one end on a point, and the other on a point or a full window away.
Duration largest_step(const std::vector<ClockPoint>& points) {
  const ClockPoint& newest = points.back();
  const ClockPoint& before = points[points.size() - 2];
  const TrueTime opens = newest.at - kStepWindow;
  Duration largest{};
  for (std::size_t i = 0; i + 1 < points.size(); ++i) {
    const ClockPoint& point = points[i];
    if (point.at >= opens) {
      largest = std::max(largest, abs(newest.offset - point.offset));
      continue;
    }
    if (points[i + 1].at >= opens) {
      largest = std::max(largest, abs(newest.offset - offset_between(point, points[i + 1], opens)));
    }
    if (const TrueTime closes = point.at + kStepWindow; closes > before.at) {
      largest = std::max(largest, abs(offset_between(before, newest, closes) - point.offset));
    }
  }
  return largest;
}

bool puts_in_service(const Testimony& testimony) {
  const auto* status = testimony.as<timing::ClockStatus>();
  return (status != nullptr && status->state == timing::LockState::locked) || testimony.as<evidence::Captured>() ||
         testimony.as<evidence::Played>() || testimony.as<evidence::Shown>();
}

}  // namespace

void SlewJudge::hear(const Testimony& testimony) {
  Clock& clock = clocks_[testimony.node];
  if (const auto* reading = testimony.as<evidence::ClockReading>()) {
    read(testimony.node, {testimony.at, Duration{reading->reading.ns - testimony.at.ns}});
  } else if (testimony.as<evidence::Boot>()) {
    clock = {};
  } else if (puts_in_service(testimony)) {
    clock.in_service = true;
  }
}

void SlewJudge::read(NodeId node, const ClockPoint& point) {
  Clock& clock = clocks_[node];
  if (!clock.in_service) clock.recent.clear();
  clock.recent.push_back(point);
  if (clock.recent.size() < 2) return;

  const Duration step = largest_step(clock.recent);
  while (clock.recent[1].at < point.at - kStepWindow) clock.recent.erase(clock.recent.begin());

  Finding& finding = hearing_.report[Promise::slew];
  finding.exercised = true;
  note_worst(hearing_.report.clocks.largest_step, step);
  if (clock.stepping(step > kMostStep)) {
    finding.add(
        {point.at, hearing_.name(node), fmt::format("its clock moved {} within a millisecond", in_words(step))});
  }
}

}  // namespace corvane::audit
