#include "timing/neighbour.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// A live clock sends a claim with every pulse, so this allows for heavy loss.
constexpr Duration kLongestWithoutClaim = 2s;

/// A stock boundary clock does not tell its error. This is the constant error of G.8273.2's lowest class.
constexpr double kStockStepNs = 50;

/// The slowest rate of Delay_Reqs that a profile may ask for: one in 32 s.
constexpr int kLongestLogRequest = 5;

/// A master limits only the mean rate (IEEE 1588 9.5.11.2). A new model needs this many exchanges to give a lock.
constexpr int kQuickExchanges = 4;

/// A clock with no reference, which nobody has preferred either, has IEEE 1588's default dataset. A switch leads with
/// that when no grandmaster reaches it, and every island has one.
bool is_grandmaster(const Dataset& leader) { return leader < Dataset{.priority1 = 128, .priority2 = 128}; }

/// By then a link that has stopped being poor is as good as it will be.
constexpr Duration kLongestRecovery = 5s;

/// With room for a bound that is still settling.
bool holds_a_lock(const Link& link, LocalTime now) {
  if (!link.is_credible()) return false;
  const Uncertainty own = link.translate(Estimate{.uncertainty = {.as_of = {PeerTime::never().ns / 2}}}).uncertainty;
  return own.distance(now + kInterval - own.as_of) + own.surprise <= kLockedNs / 2;
}

}  // namespace

Neighbour::Neighbour(const Settings& settings, PortId port)
    : own_identity_(settings.identity),
      port_(port),
      grace_(settings.profile.grace),
      link_(settings, settings.ports[port]),
      ballot_{.voters = ballot_places(settings)} {}

void Neighbour::reconfigure(const Settings& settings) {
  grace_ = settings.profile.grace;
  link_.reconfigure(settings, settings.ports[port_], identity_.clock);
}

void Neighbour::become(PortIdentity identity, const Settings& settings) {
  identity_ = identity;
  spoke_at_.reset();
  link_.forget_everything(settings.ports[port_], identity.clock);
  begin_life(0, {});
}

void Neighbour::prove(Life life, LocalTime asked_at, LocalTime arrived) {
  if (life != life_ && proven_ && asked_at <= life_since_) return;  // that life has ended since
  if (life != life_) begin_life(life, arrived);
  if (!std::exchange(proven_, true)) life_since_ = arrived;
}

void Neighbour::greet(const Extensions& said, LocalTime arrived) {
  if (said.reading && said.reading->life != life_) begin_life(said.reading->life, arrived);
  seen_at_ = arrived;
  if (said.reading && said.claim && (!written_at_ || said.reading->oscillator > *written_at_)) {
    spoke_at_ = claimed_at_ = arrived;
  }
  // Copies must not keep a dead neighbour alive. Nor must the Delay_Reqs of a stock clock that has turned follower.
  if (!said.claim && written_at_ && arrived - claimed_at_ < kLongestWithoutClaim + grace_) spoke_at_ = arrived;
}

bool Neighbour::take_challenge(LocalTime now) {
  if (challenged_at_ && now - *challenged_at_ < kInterval / 4) return false;
  challenged_at_ = now;
  return true;
}

bool Neighbour::is_recent(ShowTime estimate) const {
  if (!written_at_) return true;
  const ShowTime claimed = std::max(claim_.estimate.timeline.show_time({written_at_->ns}), ShowTime{});
  return abs(estimate - claimed) < kLongestWithoutClaim + 2 * grace_;
}

void Neighbour::begin_life(Life life, LocalTime now) {
  life_ = life;
  life_since_ = now;
  proven_ = false;
  link_.forget_oscillator();
  written_at_.reset();
  announced_at_.reset();
  unanswered_ = poor_exchanges_ = 0;
  stepped_at_.reset();
  stock_ = looped_ = false;
  patience_ = {};
  sync_interval_ = allowed_interval_ = kInterval;
  claim_ = {};
  ballot_.open(0);
}

void Neighbour::hear(const wire::ptp::Message& message, const Extensions& said) {
  if (written_at_ && said.reading->oscillator < *written_at_) return;
  written_at_ = said.reading->oscillator;
  const bool announce = message.type == wire::ptp::Type::announce;
  const auto time = announce ? message.time_properties() : said.serving.value_or(claim_.time);
  if (!said.answer) serves_ = announce || said.serving;
  if (announce) announced_at_ = seen_at_;
  claim_ = *said.claim;
  claim_.time = time;
  claim_.reign.pulsed_at = claim_.estimate.timeline.show_time(claim_.estimate.heard_at);
  // That delay may all pass to one direction. A switch that only passes the news on leaves it out now and then.
  if (said.has_lengthened_link) lengthened_at_ = seen_at_;
  if (lengthened_at_ && seen_at_ - *lengthened_at_ < kLongestWithoutClaim) {
    Uncertainty& error = claim_.estimate.uncertainty;
    error.doubt = std::max<double>(error.doubt, error.reach);
  }
  take_path(said.path_trace);
  // A follower that relays also announces, and an Announce has no ballot. That of its last Delay_Req stands.
  if ((announce || said.serving) && looped_ && ballot_.reign == claim_.reign.id) return;
  declaration_ = said.declaration ? said.declaration->serial : 0;
  ballot_.open(said.ballot ? said.ballot->reign : 0);
  if (!said.ballot) return;
  ballot_.pulse = said.ballot->pulse;
  ballot_.has_device = said.ballot->has_device;
  ballot_.released = said.ballot->released;
  ballot_.hears_rival = said.ballot->hears_rival;
  ballot_.has_listened = said.ballot->has_listened;
  ballot_.doubts_voters = said.ballot->doubts_voters;
  ballot_.voters.merge(said.ballot->first, said.ballot->bits);
}

void Neighbour::hear_stock(const wire::ptp::Message& announce, Bytes path_trace, LocalTime arrived) {
  const Dataset& leader = announce.grandmaster;
  const LeaderKind office = is_grandmaster(leader) ? LeaderKind::grandmaster : LeaderKind::acting;
  stock_ = true;
  spoke_at_ = arrived;
  patience_ =
      3 * from_seconds(std::exp2(std::clamp<int>(announce.log_interval, kLogInterval, kLongestLogAnnounceInterval)));
  claim_ = {.reign = {.id = leader.identity, .office = office, .backed = true, .leader = leader},
            .pulse = {arrived.ns},
            .steps_removed = announce.steps_removed,
            .cost = announce.steps_removed,
            .time = announce.time_properties()};
  take_path(path_trace);
}

void Neighbour::hear_sync(const wire::ptp::Message& sync) {
  if (stock_ && sync.log_interval <= 4)
    sync_interval_ = from_seconds(std::exp2(std::max<int>(sync.log_interval, kLogInterval)));
}

void Neighbour::hear_delay_resp(const wire::ptp::Message& response) {
  if (stock_ && response.log_interval != wire::ptp::Message{}.log_interval)
    allowed_interval_ =
        from_seconds(std::exp2(std::clamp<int>(response.log_interval, kLogInterval, kLongestLogRequest)));
}

Duration Neighbour::request_interval() const {
  return !link_.last_exchange() || first_exchanges_ < kQuickExchanges ? kInterval : allowed_interval_;
}

// A stock clock does not show its oscillator, only the time that it serves, and it may step that for a new master.
void Neighbour::measure(const Exchange& exchange) {
  if (stock_ && link_.has_stepped(exchange)) {
    link_.forget_oscillator();
    stepped_at_ = exchange.we_received;
  }
  if (!link_.last_exchange()) first_exchanges_ = 0;
  first_exchanges_ = std::min(first_exchanges_ + 1, kQuickExchanges);
  link_.add(exchange);
  // A follower leaves its relay when the link recovers, so the link must by then hold a lock from pulse to pulse.
  // A link that never will must not keep the follower there for good.
  bool poor = link_.is_poor(exchange.we_sent);
  if (poor) poor_at_ = exchange.we_sent;
  poor |= measures_poorly() && exchange.we_sent - poor_at_ < kLongestRecovery && !holds_a_lock(link_, exchange.we_sent);
  poor_exchanges_ = poor ? poor_exchanges_ + 1 : 0;
  // A follower tries relays one at a time, so it must not spend long on a hopeless one.
  if (poor && !link_.is_blind() && link_.is_far_too_long()) poor_exchanges_ += kLinkTimeout / kInterval;
  unanswered_ = 0;
}

void Neighbour::take_path(Bytes path_trace) {
  path_.clear();
  for (; path_trace.size() >= sizeof(ClockIdentity) && !path_.full(); path_trace = path_trace.subspan(8)) {
    path_.append(load_be<ClockIdentity>(path_trace.data()));
  }
  looped_ = path_.contains(own_identity_) || path_.full() || claim_.steps_removed >= 255 ||
            claim_.reign.leader.identity == own_identity_;
  if (looped_) looped_at_ = seen_at_;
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
  const Duration slowness = std::max(sync_interval_, allowed_interval_) - kInterval;
  return speaks(now) && exchange && now - *exchange < kLinkTimeout + grace_ + std::max(patience_, 3 * slowness);
}

std::optional<Estimate> Neighbour::offer(LocalTime now) const {
  if (looped_ || claim_.reign.office == LeaderKind::vacant || !answers(now) || !link_.is_credible())
    return std::nullopt;
  if (stock_) {
    // It says nothing of its own error or of any vote, so the clocks above it get a fixed allowance each.
    const LocalTime always{PeerTime::never().ns / 2};
    Estimate estimate = link_.translate(
        {.uncertainty = {.doubt = kStockStepNs * claim_.steps_removed, .as_of = always, .linked_at = always}});
    estimate.heard_at = estimate.confirmed_at = now;
    // A lock that would run out before each next Sync is not claimed at all, so that the state holds still.
    if (sync_interval_ > kInterval)
      estimate.uncertainty.as_of = std::min(estimate.uncertainty.as_of, now - sync_interval_);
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
