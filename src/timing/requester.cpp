#include "timing/requester.hpp"

#include <algorithm>
#include <utility>

namespace corvane::timing {
namespace {

/// To push a Sync out, so many forgeries must come between it and its Follow_Up. That is 3 ms of a full 1G link.
constexpr std::size_t kMostArrivals = 4096;

}  // namespace

// A request and its answer may each be held up.
Requester::Requester(Duration grace)
    : grace_(grace),
      arrivals_(8),
      syncs_(4 + static_cast<std::size_t>(2 * grace / kInterval)),
      requests_(syncs_.capacity()) {}

bool Requester::sync_arrived(const SyncArrival& arrival) {
  const auto known = std::ranges::find_if(syncs_, [&](const Sync& sync) { return sync.departure.is_of(arrival); });
  if (known != syncs_.end()) return !known->has_arrived && complete(*known, arrival);
  if (arrivals_.full() && arrivals_.size() < kMostArrivals && !is_stale(arrivals_.front(), arrival.at))
    arrivals_.set_capacity(2 * arrivals_.size());
  arrivals_.push_back(arrival);
  return false;
}

// In order of arrival and not by sequence, or a replayed Follow_Up could keep taking the place of a live one.
bool Requester::sync_left(const SyncDeparture& departure, LocalTime now) {
  const auto is_copy = [&](const Sync& sync) { return sync.departure.sequence == departure.sequence; };
  if (std::ranges::any_of(syncs_, is_copy)) return false;
  syncs_.push_back({departure});
  while (!arrivals_.empty() && is_stale(arrivals_.front(), now)) arrivals_.pop_front();
  const auto first = std::ranges::find_if(arrivals_, [&](const SyncArrival& each) { return departure.is_of(each); });
  return first != arrivals_.end() && complete(syncs_.back(), *first);
}

bool Requester::complete(Sync& sync, const SyncArrival& arrival) {
  sync.has_arrived = true;
  const PeerTime left = sync.departure.at;
  const bool replayed = latest_ && left <= latest_left_ && arrival.at - latest_->we_received < kLinkTimeout;
  if (replayed) return false;
  latest_ = {left + arrival.correction, arrival.at};
  latest_left_ = left;
  return request_due_ = true;
}

bool Requester::request(std::uint16_t sequence, LocalTime now) {
  if (!std::exchange(request_due_, false) || !latest_ || now - latest_->we_received > kInterval + grace_) return false;
  requests_[sequence % requests_.size()] = {.sequence = sequence, .sync = latest_};
  return true;
}

std::optional<Exchange> Requester::request_left(std::uint16_t sequence, LocalTime left) {
  Request& request = requests_[sequence % requests_.size()];
  if (request.sequence != sequence || request.left) return std::nullopt;
  request.left = left;
  return complete(request);
}

std::optional<Exchange> Requester::request_arrived(std::uint16_t sequence, PeerTime arrived) {
  Request& request = requests_[sequence % requests_.size()];
  if (request.sequence != sequence || request.arrived) return std::nullopt;
  request.arrived = arrived;
  return complete(request);
}

std::optional<Exchange> Requester::complete(Request& request) {
  if (!request.sync || !request.left || !request.arrived) return std::nullopt;
  const TimedSync sync = *std::exchange(request.sync, std::nullopt);
  return Exchange{sync.they_sent, sync.we_received, *request.left, *request.arrived};
}

void Requester::reset() {
  arrivals_.clear();
  syncs_.clear();
  std::ranges::fill(requests_, Request{});
  latest_.reset();
}

}  // namespace corvane::timing
