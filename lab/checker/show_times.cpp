#include "checker/show_times.hpp"

#include <algorithm>
#include <optional>
#include <utility>

namespace corvane::checker {
namespace {

constexpr Duration kRoughly = 10ms;

}  // namespace

void ShowTimes::hear(NodeId node, const evidence::Record& record) {
  Device& device = devices_[node];
  if (std::holds_alternative<evidence::Boot>(record.fact)) {
    device.renumbering = {};
    device.has_time = false;
  } else if (const auto* jump = std::get_if<evidence::Renumbered>(&record.fact)) {
    device.renumbering += media::time_of(jump->to) - media::time_of(jump->from);
  }
  const std::optional<ShowTime> count = device.readings.take(record.fact);
  if (!count) return;

  const Duration offset = Duration{count->ns - record.at.ns} + device.renumbering;
  const bool had_time = std::exchange(device.has_time, true);
  // A change of time lies somewhere between two readings.
  const TrueTime from = had_time ? end_of(device.stretches.back().span) : record.at;
  if (!had_time || abs(offset - device.stretches.back().offset) > kRoughly) {
    device.stretches.push_back({between(from, record.at + 1ns), offset});
  } else {
    device.stretches.back().span = between(start_of(device.stretches.back().span), record.at + 1ns);
  }
}

TrueTime ShowTimes::reached(NodeId node, ShowTime time, TrueTime from) const {
  const auto device = devices_.find(node);
  if (device == devices_.end()) return TrueTime::never();
  for (const auto& [span, offset] : device->second.stretches) {
    const TrueTime at = std::max({from, start_of(span), TrueTime{(time - offset).ns}});
    if (at < end_of(span)) return at;
  }
  return TrueTime::never();
}

std::optional<Duration> ShowTimes::offset_from(NodeId node, TrueTime at) const {
  if (!devices_.contains(node)) return std::nullopt;
  for (const auto& [span, offset] : devices_.at(node).stretches) {
    if (at < end_of(span)) return offset;
  }
  return std::nullopt;
}

bool ShowTimes::kept_to(Duration offset, Duration doubt, Span span) const {
  const auto strays = [&](const Stretch& it) { return intersects(it.span, span) && abs(it.offset - offset) > doubt; };
  return std::ranges::none_of(devices_,
                              [&](const auto& it) { return std::ranges::any_of(it.second.stretches, strays); });
}

}  // namespace corvane::checker
