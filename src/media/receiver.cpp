#include "media/receiver.hpp"

#include <algorithm>

#include "base/prefetch.hpp"

namespace corvane::media {
namespace {

constexpr Duration kSweepInterval = 40ms;
constexpr Duration kStatsInterval = 1s;
constexpr Duration kPrefetchInterval = 700us;
static_assert(kSettleAfter + kSweepInterval < kGapNotice);

constexpr std::uint64_t key_of(Leg leg, wire::Endpoint group) {
  return std::uint64_t{group.address.bits} << 32 | std::uint64_t{group.port} << 1 | port_of(leg);
}

/// The first whole millisecond at or after `sample`, where every audio stream begins a packet.
constexpr SampleTime whole_millisecond(SampleTime sample) {
  constexpr std::int64_t kSamples = samples_in(1ms);
  return {(sample.n + kSamples - 1) / kSamples * kSamples};
}

bool among(std::span<const Route> routes, const Route& route) { return std::ranges::count(routes, route) > 0; }

Route part_of(Route route, std::ptrdiff_t skipped, std::ptrdiff_t channels) {
  route.first_channel = static_cast<std::uint16_t>(route.first_channel + skipped);
  route.output = static_cast<OutputId>(route.output + skipped);
  route.channels = static_cast<std::uint16_t>(channels);
  return route;
}

bool plays(const Subscription& subscription, const Route& route) {
  return std::ranges::any_of(subscription.playouts,
                             [&](const Playout& playout) { return !playout.stopped() && playout.asked() == route; });
}

bool is_changed_by(const Subscription& subscription, std::span<const Route> routes) {
  const auto added = [&](const Route& route) {
    return route.stream == subscription.stream && !plays(subscription, route);
  };
  const auto removed = [&](const Playout& playout) { return !playout.stopped() && !among(routes, playout.asked()); };
  return std::ranges::any_of(routes, added) || std::ranges::any_of(subscription.playouts, removed);
}

}  // namespace

Receiver::Receiver(Duration latency, ReceiverActions& actions) : latency_(latency), actions_(actions) {}

// ---- Packets

void Receiver::set_clock(const Timeline& clock, LocalTime now) {
  const bool first = !clock_;
  clock_ = clock;
  move_to(now);
  if (!first) return;

  next_stats_ = now_ + kStatsInterval;
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) playout.hold_until(whole_millisecond(sample_at(now_) + 1));
  }
}

// Nearly every route has a packet each millisecond, and by then the cache has lost it. A packet would wait for its
// subscription, then its playout and then its slot. Here each of those waits is shared by all the routes.
void Receiver::prefetch_routes() {
  next_prefetch_ = now_ + kPrefetchInterval;
  prefetch(memberships_.data(), memberships_.size() * sizeof(Membership));
  for (const auto& subscription : subscriptions_) prefetch(subscription.get(), sizeof(Subscription) - sizeof(Stream));
  for (const auto& subscription : subscriptions_) {
    prefetch(subscription->playouts.data(), subscription->playouts.size() * sizeof(Playout));
  }
  for (const auto& subscription : subscriptions_) {
    for (const Playout& playout : subscription->playouts) playout.prefetch_slots();
  }
}

Receiver::Verdict Receiver::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  Subscription* subscription = subscription_for(leg, datagram);
  if (!subscription) return Verdict::unwanted;
  if (subscription->recutter) [[unlikely]]
    return on_foreign(leg, datagram, arrived);
  const auto opened = subscription->packetiser.open(datagram.payload);
  if (!opened) return Verdict::malformed;
  if (!clock_) {
    subscription->last_arrival[leg] = arrived;
    return Verdict::taken;
  }

  const auto packet = subscription->packetiser.cadence().packet_at(opened->place, now_);
  if (!packet) return Verdict::malformed;
  offer(*subscription, leg, *packet, opened->content, arrived);
  return Verdict::taken;
}

// Two descriptions of one foreign stream share its group, as when a route is swapped to a corrected SDP.
Receiver::Verdict Receiver::on_foreign(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  Verdict verdict = Verdict::malformed;
  const std::uint64_t key = key_of(leg, datagram.destination);
  auto found = std::ranges::lower_bound(memberships_, key, {}, &Membership::key);
  for (; found != memberships_.end() && found->key == key; ++found) {
    Subscription* subscription = found->subscription;
    Recutter* recutter = subscription->recutter.get();
    if (!recutter || !found->takes(datagram) || !recutter->is_sound(datagram.payload)) continue;
    verdict = Verdict::taken;
    if (!clock_) {
      subscription->last_arrival[leg] = arrived;
      continue;
    }
    for (const auto& [packet, content] : recutter->take(leg, datagram.payload, show_time_of(arrived))) {
      offer(*subscription, leg, packet, content, arrived);
    }
  }
  return verdict;
}

// A stamp's noise can put an arrival after the turn that it caused.
inline ShowTime Receiver::show_time_of(LocalTime arrived) const {
  return arrived < local_now_ ? clock_->show_time(arrived) : now_;
}

[[gnu::always_inline]] inline void Receiver::offer(Subscription& subscription, Leg leg, PacketNumber packet,
                                                   Bytes content, LocalTime arrived) {
  const Cadence& cadence = subscription.packetiser.cadence();
  const SampleTime stamp = cadence.stamp(packet);
  if (time_of(stamp) > now_ + kMostEarly || content.empty()) {
    for (Playout& playout : subscription.playouts) playout.stray(leg);
    return;
  }
  const Copy copy{leg, packet, stamp, time_of(stamp + cadence.playout_offset(latency_)) - show_time_of(arrived),
                  content};
  if (copy.margin > 0ns) {
    subscription.last_arrival[leg] = arrived;
    subscription.newest = std::max(packet, subscription.newest.value_or(packet));
  }
  for (Playout& playout : subscription.playouts) playout.offer(copy);
}

Subscription* Receiver::subscription_for(Leg leg, const wire::Datagram& datagram) const {
  const std::uint64_t key = key_of(leg, datagram.destination);
  // A console's streams come in no order that a branch could learn, so this search has none. It may end one short.
  auto found = memberships_.begin();
  for (auto left = std::ssize(memberships_); left > 1; left -= left / 2)
    found += (found[left / 2].key < key) * (left / 2);
  if (found != memberships_.end() && found->key < key) ++found;
  for (; found != memberships_.end() && found->key == key; ++found) {
    if (found->takes(datagram)) return found->subscription;
  }
  return nullptr;
}

std::optional<LocalTime> Receiver::last_arrival(StreamId stream, Leg leg) const {
  for (const auto& subscription : subscriptions_) {
    if (subscription->stream.id == stream) return subscription->last_arrival[leg];
  }
  return std::nullopt;
}

// ---- Reports

ShowTime Receiver::run() {
  if (!clock_) return ShowTime::never();
  ShowTime next = retiring_ ? retire_stopped() : ShowTime::never();
  if (now_ < time_of(last_patch_)) next = std::min(next, time_of(last_patch_));
  if (subscriptions_.empty()) return next;
  if (now_ >= next_sweep_) sweep();
  return std::min(next, next_sweep_);
}

void Receiver::sweep() {
  const bool stats_due = now_ >= next_stats_;
  ShowTime patience_ends = ShowTime::never();
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) {
      if (!playout.begun() && now_ >= time_of(playout.earliest()) + kRoutePatience) stop_waiting(playout);
      if (!playout.begun()) patience_ends = std::min(patience_ends, time_of(playout.earliest()) + kRoutePatience);
      playout.settle(now_ - kSettleAfter);
      if (stats_due) playout.report_stats();
    }
  }
  // On the grid of show time, so that a late turn does not push the next one later.
  const auto next_multiple = [&](Duration step) { return now_ - Duration{now_.ns} % step + step; };
  next_sweep_ = std::min(next_multiple(kSweepInterval), patience_ends);
  if (stats_due) next_stats_ = next_multiple(kStatsInterval);
}

/// Its silence so far becomes a gap. Only after a freeze can there be more of that than its patience.
void Receiver::stop_waiting(Playout& playout) const {
  playout.begin(whole_millisecond(sample_at(now_ - kRoutePatience - 2 * kSweepInterval)));
  playout.settle(now_ - kSettleAfter);
}

ShowTime Receiver::retire_stopped() {
  ShowTime next = ShowTime::never();
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) {
      if (playout.stopped()) next = std::min(next, playout.try_to_retire(now_));
    }
    std::erase_if(subscription->playouts, [](const Playout& playout) { return playout.retired(); });
  }
  leave_unused();
  retiring_ = next != ShowTime::never();
  return next;
}

// ---- Changes

void Receiver::prepare(std::span<const Route> routes) {
  for (const auto& subscription : subscriptions_) subscription->prepared = false;
  for (const Route& route : routes) subscribe(route.stream).prepared = true;
  leave_unused();
}

SampleTime Receiver::patch(std::span<const Route> routes, SampleTime from) {
  last_patch_ = clock_ ? earliest_patch(routes, from) : SampleTime{};
  remove_all_but(routes, last_patch_);
  for (const Route& route : routes) add(route, last_patch_);
  leave_unused();
  return last_patch_;
}

void Receiver::begin_regardless(const Route& route) {
  for (const auto& subscription : subscriptions_) {
    for (Playout& playout : subscription->playouts) {
      if (!playout.begun() && playout.asked() == route) playout.begin(playout.earliest());
    }
  }
}

bool Receiver::patched() const { return !retiring_ && now_ >= time_of(last_patch_); }

SampleTime Receiver::earliest_patch(std::span<const Route> routes, SampleTime from) const {
  SampleTime earliest = sample_at(now_) + 1;
  for (const auto& subscription : subscriptions_) {
    if (!subscription->newest || !is_changed_by(*subscription, routes)) continue;
    const Cadence& cadence = subscription->packetiser.cadence();
    const PacketNumber newest = *subscription->newest;
    earliest = std::max(earliest, cadence.is_video() ? cadence.stamp(newest) + 1 : cadence.stamp(newest + 1));
  }
  return std::max(from >= earliest ? from : whole_millisecond(earliest), last_patch_);
}

void Receiver::remove_all_but(std::span<const Route> routes, SampleTime from) {
  for (const auto& subscription : subscriptions_) {
    // A route that still waits for its stream is owed until `from`, and its first packets may be on their way.
    for (Playout& playout : subscription->playouts) {
      if (!clock_ || playout.begun() || among(routes, playout.asked())) continue;
      if (playout.earliest() < from) stop_waiting(playout);
    }
    std::erase_if(subscription->playouts,
                  [&](const Playout& playout) { return !playout.begun() && !among(routes, playout.asked()); });
    for (Playout& playout : subscription->playouts) {
      const Route& route = playout.route();
      if (playout.stopped() || among(routes, playout.asked())) continue;
      std::ranges::fill(std::span(silent_from_).subspan(route.output, route.channels), playout.stop(from));
      retiring_ = true;
    }
  }
}

void Receiver::add(const Route& route, SampleTime from) {
  Subscription& subscription = subscribe(route.stream);
  if (plays(subscription, route)) return;

  // Under a shorter delay, the first samples would land on the old route's last. Each output skips only its own.
  silent_from_.resize(std::max<std::size_t>(silent_from_.size(), route.output + route.channels));
  const std::span silences = std::span(silent_from_).subspan(route.output, route.channels);
  const std::int64_t fire_offset = subscription.packetiser.cadence().playout_offset(latency_) + route.delay_samples;
  const auto free_from = [&](SampleTime silent) { return std::max(from, silent - fire_offset); };
  for (auto first = silences.begin(), end = first; first != silences.end(); first = end) {
    end = std::find_if(first, silences.end(), [&](SampleTime each) { return free_from(each) != free_from(*first); });
    const Route part = part_of(route, first - silences.begin(), end - first);
    actions_.route_added(part);
    Playout& playout = subscription.playouts.emplace_back(route, part, latency_, free_from(*first), actions_);
    // Where it takes over from another route, any wait for its stream is heard as a gap.
    if (subscription.newest || *std::max_element(first, end) > from) playout.begin(from);
  }
}

// ---- Memberships

Subscription& Receiver::subscribe(const Stream& stream) {
  const auto found = std::ranges::find(subscriptions_, stream, &Subscription::stream);
  if (found != subscriptions_.end()) return **found;

  subscriptions_.push_back(std::make_unique<Subscription>(stream, latency_));
  index_memberships();
  actions_.join(stream);
  return *subscriptions_.back();
}

void Receiver::leave_unused() {
  const auto unused = [](const auto& subscription) {
    return !subscription->prepared && subscription->playouts.empty();
  };
  for (const auto& subscription : subscriptions_) {
    if (unused(subscription)) actions_.leave(subscription->stream);
  }
  if (std::erase_if(subscriptions_, unused) > 0) index_memberships();
}

void Receiver::index_memberships() {
  memberships_.clear();
  for (const auto& subscription : subscriptions_) {
    for (const Leg leg : kLegs) {
      const Flow& flow = subscription->stream.flows[leg];
      memberships_.push_back({key_of(leg, flow.group), flow.source, subscription.get()});
    }
  }
  std::ranges::sort(memberships_, {}, &Membership::key);
}

}  // namespace corvane::media
