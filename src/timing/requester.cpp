#include "timing/requester.hpp"

#include <algorithm>
#include <utility>

namespace corvane::timing {

// A request and its answer may each be held up.
Requester::Requester(Duration grace)
    : grace_(grace), syncs_(4 + static_cast<std::size_t>(2 * grace / kInterval)), requests_(syncs_.size()) {}

bool Requester::sync_arrived(std::uint16_t sequence, LocalTime arrived, Duration correction) {
  Sync& sync = sync_slot(sequence);
  if (sync.arrived) return false;
  sync.arrived = arrived;
  sync.correction = correction;
  return complete(sync);
}

bool Requester::sync_left(std::uint16_t sequence, PeerTime left) {
  Sync& sync = sync_slot(sequence);
  if (sync.left) return false;
  sync.left = left;
  return complete(sync);
}

/// In order of arrival and not by sequence, or a replayed Sync could keep taking the place of a live one.
Requester::Sync& Requester::sync_slot(std::uint16_t sequence) {
  const auto found = std::ranges::find(syncs_, sequence, &Sync::sequence);
  return found != syncs_.end() ? *found : syncs_[next_slot_++ % syncs_.size()] = {.sequence = sequence};
}

bool Requester::complete(const Sync& sync) {
  if (!sync.arrived || !sync.left) return false;
  const bool replayed = latest_ && *sync.left <= *latest_->left && *sync.arrived - *latest_->arrived < kLinkTimeout;
  if (!replayed) latest_ = sync;
  request_due_ |= !replayed;
  return !replayed;
}

bool Requester::request(std::uint16_t sequence, LocalTime now) {
  if (!std::exchange(request_due_, false) || !latest_ || now - *latest_->arrived > kInterval + grace_) return false;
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
  const Sync sync = *std::exchange(request.sync, std::nullopt);
  return Exchange{*sync.left + sync.correction, *sync.arrived, *request.left, *request.arrived};
}

void Requester::reset() {
  std::ranges::fill(syncs_, Sync{});
  std::ranges::fill(requests_, Request{});
  latest_.reset();
}

}  // namespace corvane::timing
