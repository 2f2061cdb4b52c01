#include "timing/neighbour.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {

Neighbour::Neighbour(const Settings& settings, PortId port)
    : own_identity_(settings.identity),
      port_(port),
      grace_(settings.profile.grace),
      link_(settings, settings.ports[port]),
      ballot_{.voters = VoterSet(settings.voters)} {}

void Neighbour::become(PortIdentity identity) {
  identity_ = identity;
  life_ = 0;
  earlier_lives_ = {};
  link_.forget_everything(identity.clock);
  forget_life();
}

bool Neighbour::greet(Life life, LocalTime arrived) {
  if (life != life_) {
    if (std::ranges::find(earlier_lives_, life) != earlier_lives_.end() && speaks(arrived)) return false;
    earlier_lives_ = {life_, earlier_lives_[0]};
    life_ = life;
    forget_life();
  }
  seen_at_ = arrived;
  // A stock clock that has turned follower goes on sending Delay_Req, but only an Announce renews its claim.
  if (!stock_) spoke_at_ = arrived;
  return true;
}

void Neighbour::forget_life() {
  link_.forget_oscillator();
  written_at_.reset();
  stock_ = looped_ = false;
  patience_ = {};
  claim_ = {};
  ballot_.open(0);
}

void Neighbour::hear(const wire::ptp::Message& message, const Extensions& said) {
  if (written_at_ && said.reading->oscillator < *written_at_) return;
  written_at_ = said.reading->oscillator;
  const auto time = message.type == wire::ptp::Type::announce ? message.time_properties() : claim_.time;
  claim_ = *said.claim;
  claim_.time = time;
  take_path(said.path_trace);
  ballot_.open(said.ballot ? said.ballot->reign : 0);
  if (!said.ballot) return;
  ballot_.pulse = said.ballot->pulse;
  ballot_.has_device = said.ballot->has_device;
  ballot_.voters.merge(said.ballot->first, said.ballot->bits);
}

void Neighbour::hear_stock(const wire::ptp::Message& announce, Bytes path_trace, LocalTime arrived) {
  // Behind a stock boundary clock, another grandmaster may be another time.
  const ReignId id = announce.grandmaster.identity;
  if (id != claim_.reign.id) link_.forget_oscillator();
  stock_ = true;
  spoke_at_ = arrived;
  patience_ = 3 * from_seconds(std::exp2(std::clamp<int>(announce.log_interval, kLogInterval, 4)));
  claim_ = {.reign = {.id = id, .office = Office::grandmaster, .backed = true, .leader = announce.grandmaster},
            .pulse = {arrived.ns},
            .steps_removed = announce.steps_removed,
            .cost = announce.steps_removed,
            .time = announce.time_properties()};
  take_path(path_trace);
}

void Neighbour::take_path(Bytes path_trace) {
  path_.clear();
  for (; path_trace.size() >= sizeof(ClockIdentity) && !path_.full(); path_trace = path_trace.subspan(8)) {
    path_.append(load_be<ClockIdentity>(path_trace.data()));
  }
  looped_ = path_.contains(own_identity_) || path_.full() || claim_.steps_removed >= 255 ||
            claim_.reign.leader.identity == own_identity_;
}

void Neighbour::lose_carrier() {
  if (std::exchange(spoke_at_, std::nullopt)) link_.reputation().note_carrier_loss();
}

std::uint16_t Neighbour::cost(LocalTime now) const {
  const int step = link_.reputation().troubled(now) ? kTroubleCost : 1;
  return static_cast<std::uint16_t>(std::min(claim_.cost + step, kHighestCost));
}

bool Neighbour::answers(LocalTime now) const {
  const std::optional<LocalTime> exchange = link_.last_exchange();
  return speaks(now) && exchange && now - *exchange < kLinkTimeout + grace_ + patience_;
}

std::optional<Estimate> Neighbour::offer(LocalTime now) const {
  if (looped_ || claim_.reign.office == Office::vacant || !answers(now) || !link_.is_credible()) return std::nullopt;
  if (stock_) {
    // It says nothing of its own error or of any vote, so all that can be bounded is the distance from it.
    const LocalTime always{PeerTime::never().ns / 2};
    Estimate estimate = link_.translate({.uncertainty = {.as_of = always, .linked_at = always}});
    estimate.heard_at = estimate.confirmed_at = now;
    return estimate;
  }
  Estimate estimate = link_.translate(claim_.estimate);
  const auto reading = static_cast<double>(estimate.timeline.reading.ns);
  if (reading < kEarliestNs || reading > kLatestNs) return std::nullopt;
  // A leader that is heard but hears nothing dies with the link, and not a further timeout later.
  estimate.heard_at = std::min(estimate.heard_at, *link_.last_exchange() + kLinkTimeout - kLeaderTimeout);
  if (now - estimate.heard_at >= kLeaderTimeout + grace_) return std::nullopt;
  return estimate;
}

}  // namespace corvane::timing
