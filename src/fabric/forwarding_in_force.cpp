#include "fabric/forwarding_in_force.hpp"

#include <algorithm>
#include <utility>

namespace corvane::nodes {
namespace {

void loosen(control::SwitchLine& line, const control::SwitchLine& before) {
  line.bits_per_second = std::max(line.bits_per_second, before.bits_per_second);
  line.buffer_bytes = std::max(line.buffer_bytes, before.buffer_bytes);
  for (const control::StreamRate& old : before.streams) {
    const auto same = std::ranges::find(line.streams, old.group, &control::StreamRate::group);
    if (same == line.streams.end()) {
      line.streams.push_back(old);
    } else {
      same->bits_per_second = std::max(same->bits_per_second, old.bits_per_second);
    }
  }
}

}  // namespace

void ForwardingInForce::follow(const control::Forwarding& next, LocalTime now) {
  control::Forwarding wanted = next;
  wanted.lines = wanted_.lines;
  for (control::SwitchLine& line : wanted.lines) {
    const auto found = std::ranges::find(next.lines, line.name, &control::SwitchLine::name);
    if (found != next.lines.end()) line = *found;
  }
  if (wanted == wanted_) return;
  wanted_ = std::move(wanted);
  const control::Forwarding before = std::exchange(in_force_, wanted_);
  in_force_.latency = in_force_.latency.with(before.latency.shortest).with(before.latency.longest);
  for (std::size_t port = 0; port < before.lines.size(); ++port) loosen(in_force_.lines[port], before.lines[port]);
  overlap_ends_ = in_force_ == wanted_ ? LocalTime::never() : now + kOverlap;
  ++revision_;
}

LocalTime ForwardingInForce::run(LocalTime now) {
  if (now < overlap_ends_) return overlap_ends_;
  in_force_ = wanted_;
  ++revision_;
  return overlap_ends_ = LocalTime::never();
}

}  // namespace corvane::nodes
