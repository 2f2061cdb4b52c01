// How a Receiver follows a change of the latency, which is a patch that replaces every route.
#include <algorithm>

#include "media/receiver.hpp"
#include "media/source_pair.hpp"

namespace corvane::media {
namespace {

/// A change of latency cannot be taken back, and holds up later patches, so it is made only this far ahead.
constexpr Duration kLatencyChangeAhead = 3ms;

/// The same, where control may be held up while the engine goes on.
constexpr Duration kLatencyChangeAheadOfEngine = 60ms;

}  // namespace

void Receiver::set_latency(Duration latency, const LatencyChange& change, std::uint64_t show_version,
                           const OwnLatency& of_device) {
  tracker_.configure(latency, change, show_version, of_device);
  follow_latency({});
}

void Receiver::hear_senders() {
  player_.intake_.latency_listener().take_claims([this](const LatencyListener::Heard& heard) {
    if (threads_ == Threads::one) now_ = player_.clock().now();
    tracker_.hear(heard.claim, heard.at);
    follow_latency({});
    if (heard.claim.version == LatencyClaim::kFromFile) note_dispute(heard.claim);
  });
}

void Receiver::hear_neighbour(const LatencyClaim& theirs, LocalTime now) {
  const bool has_only_a_file = tracker_.own().version == LatencyClaim::kFromFile;
  if (theirs.version == LatencyClaim::kFromFile) {
    is_disputed_ |= !has_only_a_file;
    return;
  }
  if (!has_only_a_file) return note_dispute(theirs);
  if (tracker_.hear(theirs, now)) follow_latency({});
}

void Receiver::follow_successor(const LatencyClaim& theirs) {
  tracker_.take_from_successor(theirs);
  follow_latency({});
}

void Receiver::note_dispute(const LatencyClaim& theirs) {
  const LatencyClaim& own = tracker_.own();
  is_disputed_ |=
      theirs.version < own.version && samples_in(theirs.latency) != samples_in(own.latency) && !tracker_.is_overruled();
}

/// Makes a change that is due now, or by `horizon`.
void Receiver::follow_latency(ShowTime horizon) {
  latency_due_ = {};
  if (!now_) return;
  const LatencyClaim claim = tracker_.of_device().value_or(tracker_.best());
  const Duration ahead = threads_ == Threads::one ? kLatencyChangeAhead : kLatencyChangeAheadOfEngine;
  const ShowTime latest = std::max(*now_ + ahead, horizon + kLatencyChangeAhead);
  ShowTime due = claim.from - renumbering_;
  if (due > *now_ + kFurthestLatencyChange || due < ShowTime{}) due = {};
  // A change is made once, though show time may go back and come to its stamp again.
  if (due <= latest || claim.version == changed_in_) {
    changed_in_ = claim.version;
    latency_due_ = ShowTime::never();
    change_latency(claim.latency, sample_at(std::min(due, latest)));
    next_latency_from_ = ShowTime::never();
  } else {
    latency_due_ = due - ahead;
    if (claim.before && patch_stamp() < sample_at(due)) change_latency(*claim.before, {});
    next_latency_from_ = samples_in(claim.latency) == samples_in(latency_) ? ShowTime::never() : due;
    next_latency_ = claim.latency;
  }
  publish_hold();
  // Packets for the routes that a change has ended may still come, and must be compared with those routes' latency.
  const bool is_settled = *now_ >= old_latency_until_ || old_latency_until_ - *now_ > 2 * kLongestLatency;
  if (!is_settled) latency_due_ = std::min(latency_due_, old_latency_until_);
  player_.intake_.latency_listener().follow(tracker_, latency_, rules_.has_controller, is_settled);
}

void Receiver::change_latency(Duration latency, SampleTime wanted) {
  if (samples_in(latency) == samples_in(latency_)) return;
  old_latency_until_ = std::max(*now_, time_of(wanted)) + std::exchange(latency_, latency);
  for (auto& [id, joined] : joined_) resize_buffers(joined);
  std::vector<Route> routes;
  routes.reserve(routes_.size());
  for (const auto& [output, patched] : routes_) {
    const PatchedRoute& source = *patched.route;
    if (source.pair == nullptr) routes.push_back(source.route);
    if (source.pair != nullptr && &source == &source.pair->first) routes.push_back(source.pair->route_on(source.route));
  }
  // These streams have been joined, so a route that still waits for its first packet goes on being owed.
  std::vector<Joined*> unprepared;
  for (auto& [id, joined] : joined_) {
    if (!std::exchange(joined.is_prepared, true)) unprepared.push_back(&joined);
  }
  compile(routes, wanted, true);
  for (Joined* joined : unprepared) joined->is_prepared = false;
  actions_.latency_adopted();
}

void Receiver::resize_buffers(Joined& joined) {
  Subscription* subscription = joined.subscription.get();
  const Stream& stream = subscription->stream;
  const Cadence cadence(stream.format);
  if (const std::size_t packets = ring_packets(cadence, latency_); packets > ring_packets(cadence, joined.room_for)) {
    joined.room_for = latency_;
    player_.steps_.add([subscription, longer = Merge(packets)]() mutable { subscription->merged.grow(longer); });
  }
  if (!stream.dialect) return;
  player_.steps_.add([subscription, latency = latency_, buffer = Repacketiser::buffer_for(stream, latency_)]() mutable {
    subscription->repacketiser->set_latency(latency, buffer);
  });
}

}  // namespace corvane::media
