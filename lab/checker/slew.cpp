#include "checker/slew.hpp"

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/words.hpp"

namespace corvane::checker {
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

bool puts_in_service(const ReportedStatus& testimony) {
  const auto* status = testimony.as<timing::ClockStatus>();
  return (status != nullptr && status->state == timing::LockState::locked) || testimony.as<evidence::Captured>() ||
         testimony.as<evidence::Played>() || testimony.as<evidence::Shown>();
}

}  // namespace

void SlewJudge::hear(const ReportedStatus& testimony) {
  Node& node = nodes_[testimony.node];
  if (testimony.as<evidence::Boot>()) node = {.last_set = testimony.at};
  node.in_service |= puts_in_service(testimony);

  const std::optional<ShowTime> count = node.readings.take(testimony.fact);
  const Duration sample_step = count ? read(testimony, node.sample_clock, *count) : 0ns;
  const auto* clock = testimony.as<evidence::ClockReading>();
  if (count && !clock) judge(testimony, node.sample_clock, sample_step, "sample clock");
  if (!clock) return;

  Duration step = read(testimony, node.clock, clock->reading);
  if (step > kMostStep && may_be_set(testimony.node, testimony.at)) {
    excuse(context_.report, "ordered-step");
    node.last_set = testimony.at;
    node.clock.recent = {node.clock.recent.back()};
    step = {};
  }
  // While the clock drives the converters, no order lets it step.
  judge(testimony, node.clock, std::max(step, sample_step), "clock");
}

/// Returns the largest step that the reading ends.
Duration SlewJudge::read(const ReportedStatus& testimony, Clock& clock, ShowTime reading) const {
  if (!nodes_[testimony.node].in_service) clock.recent.clear();
  clock.recent.push_back({testimony.at, Duration{reading.ns - testimony.at.ns}});
  if (clock.recent.size() < 2) return {};
  const Duration step = largest_step(clock.recent);
  while (clock.recent[1].at < testimony.at - kStepWindow) clock.recent.erase(clock.recent.begin());
  return step;
}

void SlewJudge::judge(const ReportedStatus& testimony, Clock& clock, Duration step, std::string_view name) {
  if (clock.recent.size() < 2 && step == 0ns) return;
  Finding& finding = context_.report[Promise::slew];
  finding.exercised = true;
  note_worst(context_.report.clocks.largest_step, step);
  if (clock.stepping(step > kMostStep)) {
    finding.add({testimony.at, context_.name(testimony.node),
                 fmt::format("its {} moved {} within a millisecond", name, in_words(step))});
  }
}

/// Each order allows one step, soon after it.
bool SlewJudge::may_be_set(NodeId node, TrueTime at) const {
  const NodeHistory& history = context_.history.node(node);
  return std::ranges::any_of(history.clock_orders, [&](TrueTime order) {
    return order > nodes_[node].last_set && order <= at && at <= first_clear(history.frozen, order, kAdmissionLimit);
  });
}

}  // namespace corvane::checker
