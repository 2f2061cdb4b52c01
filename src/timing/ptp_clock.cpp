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

/// Enough to hear of a leader that is backed, if there is one. The wait ends between two pulses, so that neighbours
/// that heard a time together have all begun, or none has, when a pulse brings another time.
constexpr Duration kFirstWait = 11 * kInterval / 2;
constexpr Duration kLongestFirstWait = 3s;

/// A trunk's bound is as narrow by then as it will ever be.
constexpr Duration kLongestWaitBehindATrunk = 4s;

/// A new link's first exchanges are nearer than this. If they counted, a whole plant would send courses at a takeover.
constexpr double kFarAwayNs = 100'000;

/// Two estimates that are this near to one time are never renumbered apart.
constexpr double kSameTimeNs = 250'000;

bool knows_as_ours(const Port& port, ClockIdentity clock) {
  return std::ranges::any_of(port.neighbours(), [clock](const auto& neighbour) {
    return neighbour->identity().clock == clock && !neighbour->is_stock();
  });
}

/// A plain two-step Sync counts for nothing until its Follow_Up names it: see SyncNonce.
bool waits_for_follow_up(const wire::ptp::Message& message) {
  return message.type == wire::ptp::Type::sync && (message.flags & wire::ptp::kTwoStep) != 0 && message.tlvs.empty();
}

/// When a flap elsewhere swaps a sound link's roles in step with the pulses, neither end is ever serving as its pulse
/// comes. Both would soon take themselves to be cut off.
bool is_starving(const Port& port, LocalTime now) {
  return std::ranges::any_of(port.neighbours(), [now](const auto& neighbour) {
    return neighbour->answers(now) && now - *neighbour->link().last_exchange() > 2 * kInterval;
  });
}

/// True if each port leads to the very switch port that the show gives it. No other box can then be plugged in there.
bool has_cables_of_its_place(const Settings& settings, std::span<const Port> ports, LocalTime now) {
  for (PortId id = 0; id < ports.size(); ++id) {
    const PortIdentity expected{settings.ports[id].far_clock, settings.ports[id].far_port};
    const auto is_expected = [&](const auto& it) { return it->identity() == expected && it->answers(now); };
    if (std::ranges::none_of(ports[id].neighbours(), is_expected)) return false;
  }
  return true;
}

bool has_other_cables(const Settings& settings, std::span<const Port> ports, LocalTime now) {
  for (PortId id = 0; id < ports.size(); ++id) {
    const PortIdentity expected{settings.ports[id].far_clock, settings.ports[id].far_port};
    const auto is_other = [&](const auto& it) { return it->identity() != expected && it->answers(now); };
    if (std::ranges::any_of(ports[id].neighbours(), is_other)) return true;
  }
  return false;
}

/// Two boxes on one pair of switches are on the same side of any split, whichever ports they have.
bool has_another_switch(const Settings& settings, std::span<const Port> ports, LocalTime now) {
  for (PortId id = 0; id < ports.size(); ++id) {
    const PortSettings& place = settings.ports[id];
    const auto is_other = [&](const auto& it) {
      const bool is_a_switch = have_one_role(it->identity().clock, place.far_clock);
      return is_a_switch && it->identity().clock != place.far_clock && it->answers(now);
    };
    if (place.switches_between == 0 && std::ranges::any_of(ports[id].neighbours(), is_other)) return true;
  }
  return false;
}

/// True if each cable leads straight to a boundary clock, and only clocks of ours have been heard on it.
bool has_only_our_switches(const Settings& settings, std::span<const Port> ports) {
  for (PortId id = 0; id < ports.size(); ++id) {
    const auto is_stock = [](const auto& neighbour) { return neighbour->is_stock(); };
    const auto& heard = ports[id].neighbours();
    if (settings.ports[id].switches_between > 0 || heard.empty() || std::ranges::any_of(heard, is_stock)) return false;
  }
  return true;
}

/// The best of the links to clocks that answer.
LinkQuality quality_of_links(std::span<const Port> ports, LocalTime now) {
  LinkQuality best = LinkQuality::unknown;
  for (const Port& port : ports) {
    for (const auto& neighbour : port.neighbours()) {
      if (!neighbour->answers(now)) continue;
      if (!neighbour->link().is_poor(*neighbour->link().last_exchange())) return LinkQuality::good;
      best = std::max(best, neighbour->link().is_recovering() ? LinkQuality::recovering : LinkQuality::poor);
    }
  }
  return best;
}

}  // namespace

PtpClock::PtpClock(Settings settings, LocalTime boot, ShowTime calendar, std::uint64_t entropy,
                   Transmitter& transmitter)
    : settings_(std::move(settings)),
      holdover_(settings_.profile.drift_ppb),
      election_(settings_, holdover_, boot, calendar, Random(entropy).fork(settings_.identity)),
      electorate_(settings_, boot, Random(entropy).fork(~settings_.identity)),
      poll_(settings_, boot),
      stock_poll_(settings_, boot),
      writer_(settings_, Random(entropy).next() | 1,
              {election_.claim(), election_.path(), poll_.ballot(), electorate_.declaration(), &electorate_.seats()},
              transmitter),
      selection_(settings_),
      management_(settings_, election_, ports_, steering_.timeline(), transmitter),
      pulse_at_(boot),
      due_(boot),
      pulsed_at_(boot),
      ran_at_(boot) {
  if (settings_.has_reference) reference_.emplace(settings_);
  ports_.reserve(settings_.ports.size());
  synced_.reserve(settings_.ports.size());
  for (PortId id = 0; id < settings_.ports.size(); ++id) ports_.emplace_back(settings_, id, writer_);
}

void PtpClock::reconfigure(const Settings& settings) {
  CORVANE_ASSERT(can_change_live(settings_, settings));
  const bool moved = settings.profile.venue != settings_.profile.venue;
  // A voter votes only for a leader with the same list, and keeps its one lease whichever seat it has. So a clock that
  // started from a file with other voters can take the show's while it runs.
  const bool has_other_seats = settings.voters != settings_.voters ||
                               (settings.role == ClockRole::candidate && settings.voter_list != settings_.voter_list);
  // A box that is running when its node is renamed is no new hardware, and keeps its vote.
  const bool keeps_vote =
      electorate_.seats().may_vote() && spare_number(settings.replacement) == spare_number(settings_.replacement);
  settings_ = settings;
  if (keeps_vote) electorate_.seats().complete_replacement();
  if (settings_.role != ClockRole::boundary) electorate_.seats().use_list(settings_.voter_list);
  for (Port& port : ports_) port.reconfigure();
  if (moved) {
    for (Port& port : ports_) port.change_venue(ran_at_);
    recall_round_trips(std::exchange(elsewhere_, {}));
  }
  if (!has_other_seats) return;
  electorate_.reset();
  poll_.reset_ballot();
  // The votes for its term were cast in the old seats, so a leader stands down.
  if (election_.leading()) election_.wake(ran_at_);
  undecided_ = true;
}

bool PtpClock::on_message(PortId port, const wire::Datagram& datagram, LocalTime arrived) {
  const std::optional<wire::ptp::Message> message = wire::ptp::parse(datagram.payload);
  Extensions said;
  if (!message || !parse_extensions(message->tlvs, said)) return false;
  const ClockIdentity sender = message->source.clock;
  if (sender == settings_.identity || sender == 0) return true;
  if (message->domain != settings_.profile.domain) {
    if (message->type == wire::ptp::Type::announce) ports_[port].overhear(*message, arrived);
    return true;
  }
  if (message->type == wire::ptp::Type::management) {
    management_.on_message(port, *message, datagram.source.address, arrived);
    return true;
  }
  // A stock clock cannot sign, and is heard only as one.
  const bool poses_as_ours = said.reading || said.claim || said.echo || said.answer || said.vote ||
                             sender >> 24 == settings_.identity >> 24 || knows_as_ours(ports_[port], sender);
  // Such a request is meant for a stock master.
  if (poses_as_ours && message->type == wire::ptp::Type::delay_req && message->tlvs.empty()) return true;
  const bool must_be_signed = !writer_.keys().empty() && poses_as_ours && !waits_for_follow_up(*message);
  if (must_be_signed && !is_signed(datagram.payload, writer_.keys())) return false;
  // After a stall, a declaration must lapse before any answer repeats it.
  electorate_.update(arrived);
  if (said.vote) {
    hear_vote(said, sender, arrived);
    return true;
  }
  const News news = ports_[port].receive(*message, said, datagram.source.address, arrived);
  if (news.claim && said.reading) {
    electorate_.seats().hear(said.seats, news.from->serves(), arrived);
    if (said.declaration) electorate_.hear(*said.declaration, news.from->has_just_said(said, arrived), arrived);
    if (said.seats || said.declaration) undecided_ |= gist() != told_;
  }
  if (news.course) clock_sync_.hear(*news.from, *said.course, arrived);
  take(news, arrived);
  return true;
}

void PtpClock::hear_vote(const Extensions& said, ClockIdentity sender, LocalTime arrived) {
  const bool is_live = stock_poll_.hear(*said.vote, sender, said.declaration ? said.declaration->serial : 0, arrived);
  electorate_.seats().hear(said.seats, false, arrived);
  if (said.declaration) electorate_.hear(*said.declaration, is_live, arrived);
}

void PtpClock::on_departure(PortId port, Ticket ticket, LocalTime departed) {
  take(ports_[port].departed(ticket, departed), departed);
}

void PtpClock::on_carrier(PortId port, bool up) {
  if (up && std::ranges::none_of(ports_, &Port::has_carrier))
    election_.listen_again(has_only_our_switches(settings_, ports_), ran_at_);
  ports_[port].set_carrier(up);
  undecided_ = true;
}

void PtpClock::set_stamp_quality(PortId port, const StampQuality& quality) {
  if (writer_.stamps(port) == quality) return;
  ports_[port].set_stamp_quality(quality);
  undecided_ = true;
}

void PtpClock::order_takeover(LocalTime now) {
  election_.order_takeover(now);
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

void PtpClock::steer_samples(SampleClock& samples, LocalTime now) {
  if (!best_time_) return clock_sync_.wait(heard_time_at_ && now - *heard_time_at_ > kFirstWait / 2, ports_, now);
  const SampleClock::Target target{*best_time_, best_times_error(now), leeway_of(samples, now), best_times_doubt(now)};
  clock_sync_.steer(samples, timeline(), target, ports_, now);
  holdover_.note_playing(samples.show_time());
  last_target_ = target;
  last_targets_founding_ = election_.founding();
}

/// Each path through trunks hides another asymmetry. So a new leader, or a queue that drains, moves the estimate of the
/// same time by milliseconds. To renumber would skip or repeat that much sound, and gain no alignment that is assured.
Duration PtpClock::leeway_of(const SampleClock& samples, LocalTime now) const {
  const std::optional<Estimate>& estimate = election_.estimate();
  if (!timeline() || !estimate || !last_target_ || !samples.count()) return 0ns;
  const bool still_slews = last_target_->leeway > 0ns && samples.is_off_course(now);
  const bool is_same_time = last_targets_founding_ == election_.founding();
  return is_same_time && (estimate->uncertainty.crosses_trunk || still_slews) ? kLongestTrunkSlew : 0ns;
}

Duration PtpClock::best_times_error(LocalTime now) const {
  double error = kUnknownNs;
  if (const std::optional<Estimate>& estimate = election_.estimate()) {
    // Until the next pulse, since one exchange gives an offset but no rate.
    const std::optional<Estimate> kept = holdover_.better_than(*estimate, now);
    const Estimate& used = kept ? *kept : *estimate;
    error = used.bound_from_leader(std::max(now, used.uncertainty.linked_at + kInterval), settings_.profile.drift_ppb);
    // An earlier leader's course may be far from the present leader's: if no quorum has lately confirmed it, or if that
    // leader came in with a large error and is heard far away. A neighbour that hears the present one well knows
    // better.
    const bool is_earlier = kept && now - kept->heard_at > election_.tenure(now);
    const bool is_left =
        is_earlier && kept->uncertainty.inherited > kAccurateNs && std::abs(apart(*kept, *estimate, now)) > kFarAwayNs;
    if (is_left || (is_earlier && kept->rival_margin(now, settings_.profile.grace) > kAccurateNs))
      error = std::max(error, 2 * kAccurateNs);
  }
  return from_nanoseconds(error);
}

/// A leader that came in with a large error has its own time. Only the path to it tells how far a kept course is from
/// that.
Duration PtpClock::best_times_doubt(LocalTime now) const {
  const std::optional<Estimate>& estimate = election_.estimate();
  const std::optional<Estimate> kept = estimate ? holdover_.better_than(*estimate, now) : std::nullopt;
  if (!kept || kept->uncertainty.inherited <= kAccurateNs || now - kept->heard_at <= election_.tenure(now)) return 0ns;
  return from_nanoseconds(std::abs(apart(*kept, *estimate, now)) + estimate->uncertainty.distance(kInterval));
}

bool PtpClock::knows_show_time() const {
  const std::optional<Estimate>& estimate = election_.estimate();
  return timeline() && estimate && estimate->bound(ran_at_, settings_.profile) < kSameTimeNs;
}

std::uint32_t PtpClock::time_name() const {
  if (election_.founding() == 0 || nanoseconds(estimate_error()) >= kSameTimeNs) return 0;
  return static_cast<std::uint32_t>(election_.founding() >> 32);
}

void PtpClock::list_round_trips(LinkMemory& into) const {
  into.venue = settings_.profile.venue;
  electorate_.list(into);
  into.links.clear();
  for (const Port& port : ports_) port.list_round_trips(into.links);
}

void PtpClock::recall_round_trips(const LinkMemory& stored) {
  electorate_.recall(stored);
  if (stored.venue != settings_.profile.venue) {
    elsewhere_ = stored;
    return;
  }
  for (const RememberedLink& link : stored.links) {
    if (link.port < ports_.size()) ports_[link.port].recall(link);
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
  const AnnounceData& own = election_.claim();
  const AnnounceData& theirs = news.from->claim();
  const bool downstream = theirs.reign.id == own.reign.id && theirs.cost > own.cost;
  if (from_source || !downstream || !ports_[port].serving()) undecided_ = true;
  if (ports_[port].serving()) count_at_ = std::min(count_at_, at + kCounting);
}

PtpClock::Turn PtpClock::run(LocalTime now) {
  if (const Duration stall = now - std::exchange(ran_at_, now); stall > kLeaderTimeout + settings_.profile.grace) {
    election_.wake(now);
    // Stock clocks give a master up three intervals after its last Announce, which may have been one interval old.
    if (stall > 2 * settings_.profile.announce_interval())
      election_.listen_again(has_only_our_switches(settings_, ports_), now);
  }
  if (now < std::min(due_, count_at_) && !undecided_ && synced_.empty()) return {std::min(due_, count_at_)};

  const bool judged = std::exchange(undecided_, false) || now >= due_;
  if (judged) decide(now);
  const bool pulse = take_pulse(now);
  if (pulse && reference_ && election_.estimate()) follow_reference(now);
  if (election_.leading() && (pulse || now >= election_.extra_pulse())) election_.pulse(now);
  if (judged || now >= count_at_) count_votes(now);
  const bool changed = gist() != told_;
  talk(pulse, now);
  if (pulse) management_.send_metadata(reference_status().state, now);
  if (!judged && !changed) return {std::min(due_, count_at_)};

  const bool steered = steer(now) || set_again_;
  set_again_ = false;
  if (lacks_quorum() && election_.had_rival()) rival_heard_at_ = now;
  const Standing standing{cut_off(now),
                          poll_.is_pledged_against(election_.reign(), now),
                          poll_.needs_quorum(now),
                          best_time_.has_value(),
                          poll_.has_pledged_to(election_.reign()),
                          lacks_quorum(),
                          has_rival()};
  lock_ = judge_lock(election_, steering_.timeline(), standing, settings_.profile, hysteresis_, bound_floor_, now);
  if (pulse && settings_.role != ClockRole::boundary) review_faults(now);
  due_ = std::min({pulse_at_, election_.next_decision(), election_.extra_pulse(), poll_.next_vote(),
                   steering_.arrives_at(), lock_.good_until});
  for (const Port& port : ports_) due_ = std::min(due_, port.qualifies_at());
  if (election_.estimate() && !best_time_) due_ = std::min(due_, now + kFirstWait - time_waited(now));
  check_invariants();
  return {std::min(due_, count_at_), steered, true};
}

void PtpClock::decide(LocalTime now) {
  electorate_.update(now);
  if (settings_.role == ClockRole::candidate)
    election_.note_links(quality_of_links(ports_, now), has_only_our_switches(settings_, ports_), now);
  election_.decide(selection_.choose(ports_, election_.deposed(), now), now);
  review_quorum(now);
  review_seats(now);
  writer_.set_candidacy(election_.candidacy());
  const std::optional<Source>& source = election_.source();
  const double error = source ? source->estimate.bound_from_leader(now, settings_.profile.drift_ppb) : kUnknownNs;
  for (Port& port : ports_) {
    const double limit = source && &ports_[source->neighbour->port()] == &port ? kLockedNs : kAdoptedNs;
    port.set_good_time(election_.leading() || error <= limit, source ? source->neighbour : nullptr);
    if (!port.decide_state(now)) continue;
    // A crowd has not measured its new master, and cannot follow it before a Sync.
    if (port.serving() && (port.is_crowded() || is_starving(port, now))) {
      port.pulse(now);
    } else if (gist() == told_) {
      port.speak(now);
    }
  }
}

void PtpClock::review_quorum(LocalTime now) {
  const std::optional<Estimate>& estimate = election_.estimate();
  if (!estimate) {
    if (election_.claim().reign.office == LeaderKind::proposed)
      electorate_.renew(election_.claim().estimate.confirmed_at, now);
    return;
  }
  bool has_no_ballots = false;
  if (votes_outside_ptp()) {
    stock_poll_.follow(election_.had_grandmaster() ? election_.grandmaster(now) : 0, estimate->timeline);
    has_no_ballots = election_.leading() ? serves_only_stock_clocks(ports_, now) : election_.led_by_stock_clock();
  }
  lacks_stock_quorum_ = has_no_ballots && !stock_poll_.has_quorum(electorate_, now);
  if (!lacks_stock_quorum_) electorate_.renew(estimate->confirmed_at, now);
}

void PtpClock::review_seats(LocalTime now) {
  const LeaderTerm& reign = election_.claim().reign;
  Seats& seats = electorate_.seats();
  if (settings_.role == ClockRole::boundary && reign.has_time() && !reign.is_stock()) seats.use_list(reign.voter_list);
  if (electorate_.is_in_force()) seats.confirm_list();
  Seats::Evidence evidence{.declared_off = electorate_.is_own_seat_declared_off()};
  if (settings_.voter && reign.has_time() && (reign.is_stock() || reign.voter_list == settings_.voter_list)) {
    evidence.has_time = true;
    evidence.replaced = has_been_replaced(settings_, reign);
    evidence.in_place = has_cables_of_its_place(settings_, ports_, now);
    evidence.away = has_other_cables(settings_, ports_, now);
    evidence.elsewhere = has_another_switch(settings_, ports_, now);
  }
  seats.update(evidence, now);
}

/// In the show's own election, a clock that has had a time does not miss other makers' leaders.
void PtpClock::review_faults(LocalTime now) {
  const bool needs_a_leader = votes_outside_ptp() ? status().grandmaster == 0 : !has_time();
  const bool has_grandmaster = election_.claim().reign.office == LeaderKind::grandmaster;
  for (Port& port : ports_) port.review_fault(needs_a_leader, has_grandmaster, now);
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
  const bool has_quorum = election_.claim().reign.backed;
  if (const auto steer = reference_->lead(estimate, has_quorum, ports_, now)) election_.steer(*steer, now);
}

void PtpClock::count_votes(LocalTime now) {
  const bool counting = now >= count_at_ || now >= poll_.next_vote();
  if (counting) count_at_ = LocalTime::never();
  poll_.follow(electorate_);
  poll_.set_listened(election_.has_listened_for_others(now));
  if (!election_.leading()) {
    ballot_grew_ = poll_.gather(election_.claim(), ports_, now) && counting;
    return;
  }
  VoteCollector::Result votes = poll_.count(election_.claim(), electorate_, ports_, now);
  if (electorate_.stands_alone()) votes.confirmed = now;
  election_.take_votes(votes, now);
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
  if (const auto vote = pulse && votes_outside_ptp() ? stock_poll_.cast(electorate_, now) : std::nullopt) {
    for (PortId id = 0; id < ports_.size(); ++id) {
      if (ports_[id].has_carrier()) writer_.vote(id, *vote, now);
    }
  }
  if (upward) poll_.note_sent();
  for (const PortId port : synced_) ports_[port].request_delay(now);
  synced_.clear();
}

bool PtpClock::steer(LocalTime now) {
  const std::optional<Estimate>& estimate = election_.estimate();
  if (!estimate) return false;
  if (!heard_time_at_) heard_time_at_ = now;
  const bool usable = timeline() || election_.leading() || time_to_set(*estimate, now);
  // Sound does not wait for the clock to be set, since the sample clock can be renumbered when a better estimate comes.
  if (!usable && !best_time_ && time_waited(now) < kFirstWait) return false;
  Estimate target = *estimate;
  // The opinion is of the source's offer, and the estimate may be an earlier and better one.
  const Duration opinion = election_.source() ? election_.source()->second_opinion : 0ns;
  // A delay one way puts an estimate at the very edge of its bound, where an opinion would make it contradict a good
  // one.
  if (nanoseconds(abs(opinion)) <= 2 * target.uncertainty.distance(kInterval) && !holdover_.better_than(target, now))
    target.timeline.reading += opinion;
  best_time_ = holdover_.course(target, now);
  if (!usable || election_.provisional()) return false;
  if (!timeline() && !election_.may_set_clock(now)) return false;
  // A clock that is set drives the converters, so it waits for neighbours that are agreeing on their first course.
  if (!timeline() && !inherited_ && clock_sync_.must_agree(best_times_error(now), ports_, now)) return false;
  election_.note_clock_set();
  if (inherited_ && !timeline()) steering_ = Steering(*inherited_);
  return steering_.steer(*best_time_, now);
}

/// The clock is set only once. So it waits for a better estimate for as long as it could take to slew this one's error.
bool PtpClock::time_to_set(const Estimate& estimate, LocalTime now) const {
  const double error = estimate.uncertainty.distance(kInterval) + estimate.uncertainty.surprise;
  if (error <= kAdoptedNs && election_.claim().reign.backed) return true;
  if (estimate.uncertainty.crosses_trunk && time_waited(now) >= kLongestWaitBehindATrunk) return true;
  return time_waited(now) >= std::max(kFirstWait, from_nanoseconds(std::min(error, kUnknownNs) / kFastestSlew));
}

/// Where a flap changes the leader again and again, no tenure is ever long enough.
Duration PtpClock::time_waited(LocalTime now) const {
  return std::max(election_.tenure(now), now - *heard_time_at_ - kLongestFirstWait);
}

/// A switch hears no vote that is sent outside PTP, and so no table under a stock leader.
bool PtpClock::lacks_quorum() const {
  if (settings_.role == ClockRole::boundary && election_.led_by_stock_clock()) return false;
  return lacks_stock_quorum_ || electorate_.seats().has_only_a_file() || election_.had_doubted_voters();
}

/// News of a rival ends when the leader is given the rival's voters. The quorum that it had until then warrants
/// nothing.
bool PtpClock::has_rival() const {
  return rival_heard_at_ && election_.estimate() && election_.estimate()->confirmed_at <= *rival_heard_at_;
}

bool PtpClock::cut_off(LocalTime now) const {
  return std::ranges::none_of(ports_, [now](const Port& port) { return port.is_answered(now); });
}

PtpClock::Gist PtpClock::gist() const {
  const AnnounceData& claim = election_.claim();
  const Uncertainty& error = claim.estimate.uncertainty;
  return {.reign = claim.reign.id,
          .office = claim.reign.office,
          .backed = claim.reign.backed,
          .held = claim.reign.held,
          .released = claim.reign.released,
          .provisional = claim.reign.provisional,
          .failing = claim.reign.failing,
          .has_rival = claim.reign.has_rival,
          .inherits = error.inherited > 0,
          .disputed = error.dispute > 0,
          .parent = election_.source() ? election_.source()->neighbour->identity().clock : 0,
          .cost = claim.cost,
          .declaration = electorate_.declaration().serial,
          .declared_on = std::min<std::uint16_t>(electorate_.declaration().on.size(), 16),
          .seats = electorate_.seats().revision()};
}

void PtpClock::check_invariants() const {
  election_.check_invariants();
  CORVANE_ASSERT(!timeline() || best_time_);
  CORVANE_ASSERT(status().state == LockState::unlocked || timeline());
  if (status().state != LockState::locked) return;
  CORVANE_ASSERT(nanoseconds(status().bound) <= kLockedNs && election_.had_grandmaster());
}

}  // namespace corvane::timing
