#include "nodes/missed_latency.hpp"

#include <algorithm>

namespace corvane::nodes {
namespace {

constexpr std::size_t kMostVersions = 4096;

Notice about(std::uint64_t digest, const media::LatencyClaim& change, NoticeKind kind) {
  return {digest, change.version, static_cast<std::uint64_t>(change.from.ns), kind};
}

}  // namespace

void MissedLatency::note_version(std::uint64_t digest) {
  const media::LatencyClaim& own = receiver_.latency_tracker().own();
  if (own.version == media::LatencyClaim::kFromFile || (!digests_.empty() && digests_.back() == digest)) return;
  digests_.push_back(digest);
  if (digests_.size() > kMostVersions) digests_.pop_front();
}

void MissedLatency::hear(const Notice& notice, LocalTime now) {
  if (digests_.empty()) return;
  // One device speaks for all that would say the same.
  if (notice == notice_) due_ = LocalTime::never();
  const auto say = [&](const Notice& answer) {
    if (due_ != LocalTime::never()) return;
    notice_ = answer;
    due_ = now + delay_;
  };
  const media::LatencyTracker& tracker = receiver_.latency_tracker();
  if (const auto claim = latency_in(notice)) {
    if (!tracker.is_behind(*claim) || claim->latency == tracker.best().latency) return;
    if (!tracker.is_behind(offered_)) offered_since_ = now;
    offered_ = *claim;
    say(about(digests_.back(), offered_, kRunsVersion));
  } else if (notice == about(digests_.back(), offered_, kRanVersion)) {
    receiver_.follow_successor(offered_);
  } else if (notice == about(notice.front(), tracker.own(), kRunsVersion) &&
             std::ranges::count(digests_, notice.front()) > 0) {
    say(about(notice.front(), tracker.own(), kRanVersion));
  }
}

}  // namespace corvane::nodes
