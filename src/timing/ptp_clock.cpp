#include "timing/ptp_clock.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "timing/signature.hpp"

namespace corvane::timing {
namespace {

/// A follower passes each pulse on as it comes, so that the whole plant is measured within a few milliseconds and no
/// estimate waits at each step. It sends one of its own when the leader's is this late.
constexpr Duration kLatePulse = 20ms;

/// Ballots that come this close together go up as one.
constexpr Duration kCounting = 2ms;

/// Enough to hear of a leader that is backed, if there is one.
constexpr Duration kFirstWait = 6 * kInterval;

/// When a flap elsewhere swaps a sound link's roles in step with the pulses, neither end is ever serving as its pulse
/// comes. Both would soon take themselves to be cut off.
bool is_starving(const Port& port, LocalTime now) {
  return std::ranges::any_of(port.neighbours(), [now](const auto& neighbour) {
    return neighbour->answers(now) && now - *neighbour->link().last_exchange() > 2 * kInterval;
  });
}

}  // namespace

PtpClock::PtpClock(Settings settings, LocalTime boot, ShowTime calendar, std::uint64_t entropy,
                   Transmitter& transmitter)
    : settings_(std::move(settings)),
      holdover_(settings_.profile.drift_ppb),
      election_(settings_, holdover_, boot, calendar, Random(entropy).fork(settings_.identity)),
      electorate_(settings_),
      poll_(settings_, boot),
      voice_(settings_, Random(entropy).next() | 1,
             {election_.claim(), election_.path(), poll_.ballot(), electorate_.declaration()}, transmitter),
      selection_(settings_),
      pulse_at_(boot),
      due_(boot),
      pulsed_at_(boot),
      ran_at_(boot) {
  if (settings_.has_reference) reference_.emplace(settings_);
  ports_.reserve(settings_.ports.size());
  synced_.reserve(settings_.ports.size());
  for (PortId id = 0; id < settings_.ports.size(); ++id) ports_.emplace_back(settings_, id, voice_);
}

void PtpClock::reconfigure(const Settings& settings) {
  CORVANE_ASSERT(can_change_live(settings_, settings));
  if (settings.profile.venue != settings_.profile.venue) accept_cable(std::nullopt, ran_at_);
  // A copy reuses the ports' storage, to which their links refer.
  settings_ = settings;
}

bool PtpClock::on_message(PortId port, const wire::Datagram& datagram, LocalTime arrived) {
  const std::optional<wire::ptp::Message> message = wire::ptp::parse(datagram.payload);
  Extensions said;
  if (!message || !parse_extensions(message->tlvs, said)) return false;
  const ClockIdentity sender = message->source.clock;
  if (message->domain != settings_.profile.domain || sender == settings_.identity || sender == 0) return true;
  // All the show's identities share their first five bytes. A stock clock cannot sign, and is heard only as one.
  const bool poses_as_ours =
      said.reading || said.claim || said.echo || said.answer || sender >> 24 == settings_.identity >> 24;
  if (!voice_.keys().empty() && poses_as_ours && !is_signed(datagram.payload, voice_.keys())) return false;
  const News news = ports_[port].receive(*message, said, datagram.source.address, arrived);
  if (const auto& declared = said.declaration; declared && news.claim) {
    electorate_.hear(declared->serial, declared->first, declared->bits, arrived);
    undecided_ |= gist() != told_;
  }
  take(news, arrived);
  return true;
}

void PtpClock::on_departure(PortId port, Ticket ticket, LocalTime departed) {
  take(ports_[port].departed(ticket, departed), departed);
}

void PtpClock::on_carrier(PortId port, bool up) {
  ports_[port].set_carrier(up);
  undecided_ = true;
}

void PtpClock::order_takeover(LocalTime now) {
  if (!election_.leading()) election_.order_takeover(now);
  undecided_ = true;
}

void PtpClock::order_founding(LocalTime now) {
  election_.order_founding(now);
  undecided_ = true;
}

void PtpClock::declare_missing_voters_off(LocalTime now) {
  electorate_.declare(now);
  undecided_ = true;
}

void PtpClock::order_set_clock() {
  if (timeline() && best_time_) steering_ = Steering(*best_time_);
  set_again_ = timeline().has_value();
  undecided_ = true;
}

Duration PtpClock::best_time_error() const {
  const std::optional<Estimate>& estimate = election_.estimate();
  return from_nanoseconds(estimate ? estimate->uncertainty.distance(kInterval) : kUnknownNs);
}

void PtpClock::list_round_trips(LinkMemory& into) const {
  into.venue = settings_.profile.venue;
  into.links.clear();
  for (const Port& port : ports_) port.list_round_trips(into.links);
}

// A move counts as an acceptance, and not as mere forgetting, so that it overrules a neighbour that has not moved yet.
void PtpClock::recall_round_trips(const LinkMemory& stored) {
  const bool moved = stored.venue != settings_.profile.venue;
  for (const auto& [port, neighbour, round_trip] : stored.links) {
    if (port < ports_.size()) ports_[port].recall(neighbour, moved ? round_trip.accepted() : round_trip);
  }
}

void PtpClock::accept_cable(std::optional<PortId> port, LocalTime now) {
  for (PortId id = 0; id < ports_.size(); ++id) {
    if (port.value_or(id) == id) ports_[id].accept_cable(now);
  }
}

void PtpClock::on_reference(const ReferenceReading& reading) {
  reference_->add(reading);
  if (const std::optional<Timeline> time = reference_->timeline(reading.at)) election_.set_calendar(*time);
}

void PtpClock::accept_reference() {
  if (reference_) reference_->accept();
}

void PtpClock::take(const News& news, LocalTime at) {
  if (!news.from) return;
  const PortId port = news.from->port();
  const bool from_source = election_.source() && election_.source()->neighbour == news.from;
  if (news.sync && std::ranges::find(synced_, port) == synced_.end()) synced_.push_back(port);
  if (news.exchange) undecided_ = true;
  if (news.exchange && from_source) wave_arrived_ = true;
  if (!news.claim) return;

  // Most claims come from followers that have nothing new to offer, and a switch hears dozens in each pulse.
  const Claim& own = election_.claim();
  const Claim& theirs = news.from->claim();
  const bool downstream = theirs.reign.id == own.reign.id && theirs.cost > own.cost;
  if (from_source || !downstream || !ports_[port].serving()) undecided_ = true;
  if (ports_[port].serving()) count_at_ = std::min(count_at_, at + kCounting);
}

PtpClock::Turn PtpClock::run(LocalTime now) {
  if (now - std::exchange(ran_at_, now) > kLeaderTimeout + settings_.profile.grace) election_.wake(now);
  if (now < std::min(due_, count_at_) && !undecided_ && synced_.empty()) return {std::min(due_, count_at_)};

  const bool judged = std::exchange(undecided_, false) || now >= due_;
  if (judged) decide(now);
  const bool pulse = take_pulse(now);
  if (pulse && reference_ && election_.estimate()) follow_reference(now);
  if (election_.leading() && (pulse || now >= election_.extra_pulse())) election_.pulse(now);
  if (judged || now >= count_at_) count_votes(now);
  const bool changed = gist() != told_;
  talk(pulse, now);
  if (!judged && !changed) return {std::min(due_, count_at_)};

  const bool steered = steer(now) || set_again_;
  set_again_ = false;
  const Standing standing{cut_off(now), poll_.is_pledged_against(election_.reign(), now), poll_.needs_quorum(now),
                          best_time_.has_value()};
  lock_ = judge_lock(election_, steering_.timeline(), standing, settings_.profile, now);
  due_ = std::min({pulse_at_, election_.next_decision(), election_.extra_pulse(), poll_.next_vote(),
                   steering_.arrives_at(), lock_.good_until});
  for (const Port& port : ports_) due_ = std::min(due_, port.qualifies_at());
  check_invariants();
  return {std::min(due_, count_at_), steered, true};
}

void PtpClock::decide(LocalTime now) {
  electorate_.update(now);
  election_.decide(selection_.choose(ports_, election_.deposed(), now), now);
  for (Port& port : ports_) {
    if (!port.decide_state(now)) continue;
    // A crowd has not measured its new master, and cannot follow it before a Sync.
    if (port.serving() && (port.is_crowded() || is_starving(port, now))) {
      port.pulse(now);
    } else if (gist() == told_) {
      port.speak(now);
    }
  }
}

bool PtpClock::take_pulse(LocalTime now) {
  // A pulse of our own does not excuse us from passing on the leader's, or it would age by an interval at each step.
  const Pulse latest = election_.claim().pulse;
  const bool wave = std::exchange(wave_arrived_, false) && (latest != passed_on_ || now - pulsed_at_ > kInterval / 2);
  if (!wave && now < pulse_at_) return false;
  passed_on_ = latest;
  pulsed_at_ = now;
  pulse_at_ = now + kInterval + (election_.source() ? kLatePulse : Duration{});
  return true;
}

void PtpClock::follow_reference(LocalTime now) {
  const Estimate& estimate = *election_.estimate();
  if (!election_.leading()) return reference_->follow(estimate, ports_, now);
  const bool has_quorum = settings_.profile.election == ElectionKind::stock || election_.claim().reign.backed;
  if (const auto steer = reference_->lead(estimate, has_quorum, ports_, now)) election_.steer(*steer, now);
}

void PtpClock::count_votes(LocalTime now) {
  const bool counting = now >= count_at_ || now >= poll_.next_vote();
  if (counting) count_at_ = LocalTime::never();
  if (!election_.leading()) {
    ballot_grew_ = poll_.gather(election_.claim(), ports_, now) && counting;
    return;
  }
  election_.take_votes(poll_.count(election_.claim(), electorate_.size(), ports_, now), now);
}

void PtpClock::talk(bool pulse, LocalTime now) {
  const bool changed = gist() != told_;
  told_ = gist();
  const bool upward = std::exchange(ballot_grew_, false) || changed;

  if (pulse || upward) {
    for (Port& port : ports_) {
      if (port.serving() ? changed && !pulse : upward) port.speak(now);
      if (pulse) port.pulse(now);
    }
  }
  if (upward) poll_.note_sent();
  for (const PortId port : synced_) ports_[port].request_delay(now);
  synced_.clear();
}

bool PtpClock::steer(LocalTime now) {
  const std::optional<Estimate>& estimate = election_.estimate();
  if (!estimate) return false;
  const bool usable = timeline() || election_.leading() || time_to_set(*estimate, now);
  if (!usable && !best_time_) return false;
  Estimate target = *estimate;
  if (election_.source()) target.timeline.reading += election_.source()->second_opinion;
  best_time_ = holdover_.course(target, now);
  if (!usable || election_.provisional()) return false;
  election_.note_clock_set();
  return steering_.steer(*best_time_, now);
}

/// The clock is set only once. So it waits for a better estimate for as long as it could take to slew this one's error.
bool PtpClock::time_to_set(const Estimate& estimate, LocalTime now) const {
  const double error = estimate.uncertainty.distance(kInterval);
  if (error <= kAdoptedNs && election_.claim().reign.backed) return true;
  return election_.tenure(now) >= std::max(kFirstWait, from_nanoseconds(std::min(error, kUnknownNs) / kFastestSlew));
}

bool PtpClock::is_answered(PortId port, LocalTime now) const {
  return std::ranges::any_of(ports_[port].neighbours(), [&](const auto& neighbour) { return neighbour->answers(now); });
}

bool PtpClock::cut_off(LocalTime now) const {
  const auto answers = [now](const auto& neighbour) { return neighbour->answers(now); };
  return std::ranges::none_of(ports_,
                              [&](const Port& port) { return std::ranges::any_of(port.neighbours(), answers); });
}

PtpClock::Gist PtpClock::gist() const {
  const Claim& claim = election_.claim();
  const Uncertainty& error = claim.estimate.uncertainty;
  return {.reign = claim.reign.id,
          .office = claim.reign.office,
          .backed = claim.reign.backed,
          .held = claim.reign.held,
          .provisional = claim.reign.provisional,
          .inherits = error.inherited > 0,
          .disputed = error.dispute > 0,
          .parent = election_.source() ? election_.source()->neighbour->identity().clock : 0,
          .cost = claim.cost,
          .declaration = electorate_.declaration().serial,
          .declared_on = std::min<std::uint16_t>(electorate_.declaration().on.size(), 16)};
}

void PtpClock::check_invariants() const {
  election_.check_invariants();
  CORVANE_ASSERT(!timeline() || best_time_);
  CORVANE_ASSERT(status().state == LockState::unlocked || timeline());
  if (status().state != LockState::locked) return;
  CORVANE_ASSERT(nanoseconds(status().bound) <= kLockedNs && election_.had_grandmaster());
}

}  // namespace corvane::timing
