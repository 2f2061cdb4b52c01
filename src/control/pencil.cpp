#include "control/pencil.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// For a receiver to get its cue, despite some loss, and to join the streams.
constexpr Duration kLeastLead = 100ms;

/// With a store that is always slow, a ragged scene is better than none.
constexpr int kMostHeldBack = 3;

}  // namespace

void Pencil::add(const Ticket& ticket, std::vector<std::size_t> devices) {
  if (ticket.at && !ticket.scheduled) scenes_.push_back({ticket.request, *ticket.at, std::move(devices)});
}

std::set<std::size_t> Pencil::postpone(ShowTime time, Duration lead) {
  std::int64_t samples = 0;
  for (const Scene& scene : scenes_) {
    const ShowTime sent = time + kLeadForEachReceiver * std::ssize(scene.devices);
    if (media::time_of(scene.at) < sent + kLeastLead)
      samples = std::max(samples, whole_millisecond_after(sent + lead) - scene.at);
  }
  std::set<std::size_t> changed;
  if (samples == 0) return changed;
  for (Scene& scene : scenes_) {
    for (const std::size_t device : scene.devices) stations_[device].ledger.postpone(scene.request, scene.at, samples);
    changed.insert(scene.devices.begin(), scene.devices.end());
    scene.at = scene.at + samples;
    history_.postpone(scene.request, scene.at);
  }
  return changed;
}

std::set<std::size_t> Pencil::end_save(ShowTime time, Duration lead) {
  if (held_back_ < kMostHeldBack && saving_ > 0) {
    if (std::set<std::size_t> changed = postpone(time, lead); !changed.empty()) {
      ++held_back_;
      return changed;
    }
  }
  scenes_.erase(scenes_.begin(), scenes_.begin() + static_cast<std::ptrdiff_t>(std::exchange(saving_, 0)));
  held_back_ = 0;
  return {};
}

}  // namespace corvane::control
