#include "media/latency.hpp"

#include <algorithm>
#include <utility>

namespace corvane::media {
namespace {

/// Packets are not authenticated, so a claim gives way to the true senders' once nobody has repeated it for this long.
constexpr Duration kLapse = 1s;

}  // namespace

void LatencyTracker::configure(Duration latency, const LatencyChange& change, std::uint64_t show_version,
                               const OwnLatency& of_device) {
  of_device_ = of_device;
  if (std::exchange(show_version_, show_version) != show_version && std::exchange(is_from_successor_, false))
    heard_.reset();
  own_ = {latency, std::max(change.version, std::min(show_version, LatencyClaim::kNeverChanged)), change.from};
  if (change.version > 0) own_.before = change.before;
  if (heard_ && show_version > 0 && heard_->version <= show_version) heard_.reset();
}

bool LatencyTracker::hear(const LatencyClaim& theirs, LocalTime now) {
  const bool is_from_file = theirs.version == LatencyClaim::kFromFile;
  if (heard_ && heard_->version == theirs.version) heard_at_ = now;
  const bool lapses = heard_ && !is_from_file && !is_from_successor_ && now - heard_at_ > kLapse;
  if (lapses) heard_.reset();

  bool outranks = is_behind(theirs);
  // Between files there is no authority. The receivers of one sender stay together if each follows it, so a device
  // follows the first that it hears, unless some sender bears its own file out.
  if (is_from_file && best().version == LatencyClaim::kFromFile)
    outranks = !heard_ || (is_overruled() && samples_in(theirs.latency) == samples_in(own_.latency));
  if (outranks) {
    heard_ = theirs;
    is_from_successor_ = false;
    heard_at_ = now;
  }
  return outranks || lapses;
}

void LatencyTracker::take_from_successor(const LatencyClaim& theirs) {
  if (!is_behind(theirs)) return;
  heard_ = theirs;
  is_from_successor_ = true;
}

std::optional<LatencyClaim> LatencyTracker::of_device() const {
  const LatencyChange& change = of_device_.change;
  if (!of_device_.value && (change.version == 0 || change.version < best().version)) return std::nullopt;
  LatencyClaim claim{of_device_.value.value_or(best().latency), change.version, change.from};
  if (change.version > 0) claim.before = change.before;
  return claim;
}

bool LatencyTracker::is_in_doubt() const {
  if (!heard_ || !heard_->before) return false;
  // A change that left the show's latency as it was, was of some device's own.
  return of_device_.value || samples_in(*heard_->before) == samples_in(heard_->latency);
}

}  // namespace corvane::media
