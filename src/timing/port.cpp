#include "timing/port.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/assert.hpp"
#include "timing/segment.hpp"

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;

constexpr std::size_t kMostNeighbours = kMostVoters;

/// Beyond a second, a correctionField is a fault or an attack, not time spent in a switch.
constexpr Duration kLongestCorrection = 1s;

/// With more clocks than this behind one port, a message from each at once would hold up the sound on a slow link.
constexpr std::size_t kCrowd = 8;

/// Relays do not take turns, so on a large segment only the first few devices offer to be one.
constexpr std::ptrdiff_t kMostRelays = 32;

/// Measuring a backup doubles the messages that every clock of a segment hears.
constexpr std::size_t kMostToPrepare = 64;

std::ptrdiff_t clocks_ahead(const Settings& settings, const PortSettings& port) {
  return std::ranges::count_if(port.cabling, [&](const Cabling& to) { return to.to < settings.identity; });
}

/// Devices that share a segment lose their master together. They take turns to serve, in the order in which they would
/// yield to one another, so the first to speak silences the rest. Grandmasters and switches go before them all.
Duration qualification_of(const Settings& settings, const PortSettings& port) {
  if (settings.role != ClockRole::device || port.switches_between == 0) return {};
  const std::ptrdiff_t ahead = clocks_ahead(settings, port);
  const Duration rounds = is_large(port) ? 50ms * std::bit_width(static_cast<unsigned>(ahead + 1)) : 0ms;
  return 2ms + rounds +
         ahead * std::min<Duration>(500us, 2 * kInterval / std::max<std::int64_t>(std::ssize(port.cabling), 1));
}

/// Far longer than any round trip that is of use, and far shorter than sequence numbers take to come round.
constexpr Duration kOldestAnswer = 3s;

/// linuxptp believes a new master at its third Announce. In a stock election, a change is sent that many times at once.
constexpr int kQualifyingAnnounces = 3;

/// A stock follower may ask as seldom as once a second, at random within twice that. This allows for one lost request.
constexpr Duration kStockRequestTimeout = 4s;

/// A stock master that seems to have stepped is asked at once. This keeps queues from raising the mean rate by much.
constexpr int kRequestsPerEarlyOne = 32;

PeerTime peer_time(const ptp::Message& message, const Extensions& said) {
  return said.reading ? said.reading->oscillator : PeerTime{message.timestamp.ns};
}

Exchange mirrored(const Exchange& ours) {
  return {{ours.we_sent.ns}, {ours.they_received.ns}, {ours.they_sent.ns}, {ours.we_received.ns}};
}

bool leads_with_quorum(const Neighbour& neighbour) {
  const AnnounceData& claim = neighbour.claim();
  return claim.steps_removed == 0 && claim.reign.office == LeaderKind::grandmaster && claim.reign.backed;
}

bool is_same_venue(const Extensions& said, const Profile& profile) {
  return said.reading && said.reading->venue == short_venue(profile);
}

/// Venues have no order, so an end that names another may as well have an old file as a new one.
void recall_from(Neighbour& neighbour, const Extensions& said, const Profile& profile) {
  if (!said.reading) return;
  const bool same_venue = is_same_venue(said, profile);
  if (same_venue) neighbour.link().recall_from_far_end(said.reading->round_trip);
  neighbour.link().set_other_venues_memory(same_venue ? RoundTrip{} : said.reading->round_trip);
}

void recall_into(Link& link, const RememberedLink& remembered) {
  link.recall(remembered.round_trip);
  if (link.conviction() == ProvenPathError{}) link.conviction() = remembered.conviction;
}

bool is_faulty(const Neighbour& neighbour, LocalTime now) {
  return neighbour.measures_poorly() || neighbour.link().reputation().troubled(now);
}

/// `now` is by the claimant's oscillator.
bool claims_good_time(const AnnounceData& claim, LocalTime now, const Profile& profile) {
  return claim.reign.has_time() && claim.estimate.bound_from_leader(now, profile.drift_ppb) <= kAdoptedNs;
}

bool claims_good_time(const Neighbour& neighbour, const Profile& profile) {
  return claims_good_time(neighbour.claim(), neighbour.claimed_as_of(), profile);
}

/// Whether courses cannot come from the master, and might from another clock.
bool lacks_course(const Neighbour& master, LocalTime now) {
  return !master.link().is_blind() && (!master.answers(now) || master.link().likeliest(now).error > kAccurateNs);
}

/// Leaders with different voters can each have a quorum.
bool are_rivals(const LeaderTerm& other, const LeaderTerm& own) {
  return other.voter_list != own.voter_list && other.backed && other.id != own.id && other.has_time() &&
         !other.is_stock();
}

/// True once in each `interval` on average, and a little early so that a master's jitter costs no turn.
bool take_turn(LocalTime& due, Duration interval, LocalTime now) {
  if (now < due - kInterval / 4) return false;
  due = std::max(due, now) + interval;
  return true;
}

RoundTrip round_trip_to(const Neighbour* neighbour) { return neighbour ? neighbour->link().round_trip() : RoundTrip{}; }

}  // namespace

Port::Port(const Settings& settings, PortId id, MessageWriter& voice)
    : settings_(settings),
      id_(id),
      writer_(voice),
      master_{Requester(settings.profile.grace)},
      relay_{Requester(settings.profile.grace)} {
  neighbours_.push_back(std::make_unique<Neighbour>(settings, id));
  reconfigure();
}

void Port::reconfigure() {
  const PortSettings& port = settings_.ports[id_];
  crowded_ = port.cabling.size() > kCrowd;
  may_relay_ = settings_.role != ClockRole::device || clocks_ahead(settings_, port) < kMostRelays;
  qualification_ = qualification_of(settings_, port);
  for (Requester* requester : {&master_.requester, &relay_.requester}) {
    if (requester->grace() != settings_.profile.grace) *requester = Requester(settings_.profile.grace);
  }
  for (const auto& neighbour : neighbours_) neighbour->reconfigure(settings_);
}

News Port::receive(const ptp::Message& message, const Extensions& said, wire::Ipv4 from, LocalTime arrived) {
  if (state_ == PortState::disabled || std::chrono::abs(message.corrected_by()) > kLongestCorrection) return {};
  const bool ours = said.reading && said.claim;
  if (ours && said.reading->knows_only_first_layout) writer_.note_earlier_build(id_, arrived);
  const bool announce = message.type == ptp::Type::announce;
  const bool stock = announce && !ours && settings_.profile.election == ElectionKind::stock;
  if (announce && !ours && !stock)
    fault_watch_.note_ignored({PortFaultKind::no_profile}, message.log_interval, arrived);

  // Over a path that works one way no clock can prove itself. A recording of this can only make a part more modest.
  if (ours && are_rivals(said.claim->reign, writer_.claim().reign)) rival_ = {said.claim->reign.voter_list, arrived};

  // Followers that share a port hear one another, and have no need to know one another.
  Neighbour* neighbour = find(message.source);
  if (!neighbour && (stock || (ours && (announce || said.serving || serving())))) neighbour = &admit(message.source);
  const bool believed = neighbour && believe(*neighbour, message, said, arrived);

  if (message.type == ptp::Type::delay_req) answer(neighbour, believed, message, said, from, arrived);
  if (message.type == ptp::Type::signaling && message.target == own_identity() && said.reading && !said.answer) {
    writer_.prove(id_, message, *said.reading, arrived);
  }
  if (!believed) return {};
  if (said.course && said.reading) return {.from = neighbour, .course = true};
  if ((ours || stock) && message.type != ptp::Type::delay_req)
    neighbour->link().set_stamps(writer_.stamps(id_), said.stamps);
  if (message.type == ptp::Type::sync) neighbour->hear_sync(message);
  if (ours) neighbour->hear(message, said);
  if (stock) neighbour->hear_stock(message, said.path_trace, arrived);
  if (ours || stock) return {.from = neighbour, .claim = true};

  // The Announce that makes a new master may have come in this same turn.
  if (neighbour != master_.neighbour && message.type == ptp::Type::sync) decide_state(arrived);
  Upstream& upstream = neighbour == relay_.neighbour ? relay_ : master_;
  if (neighbour != upstream.neighbour) return {};
  const News news = measure(upstream, message, said, arrived);
  if (news.sync && said.reading) upstream.address = from;
  return news;
}

bool Port::hears_rival_of(const LeaderTerm& own, LocalTime now) const {
  return rival_ && rival_->voter_list != own.voter_list &&
         now - rival_->heard_at < kHoldoverWarrant + settings_.profile.grace;
}

// A signature shows who wrote a message, but not when. So a clock, or a new life of one, displaces another that is
// speaking only once it has repeated something recent of ours. Where nobody is speaking, nothing can be disturbed.
bool Port::believe(Neighbour& from, const ptp::Message& message, const Extensions& said, LocalTime arrived) {
  if (said.reading) {
    const Life life = said.reading->life;
    if (const auto asked_at = answers_ours(said, arrived)) from.prove(life, *asked_at, arrived);
    const auto displaced = [&](const auto& other) {
      return &*other == &from ? life != from.life() && from.speaks(arrived) : other->speaks_steadily(arrived);
    };
    if (crowded_ && !serving()) {
      // A crowd must not challenge a newcomer all at once. Its master does so, and stops serving if it is convinced.
      Neighbour* master = master_.neighbour;
      const bool relay = &from != master && (master_fails(arrived) || (prepares_for_takeover() && is_backup(from)));
      if (!from.is_proven(life) && master && master->serves() && displaced(master) && !relay) return false;
    } else if (!from.is_proven(life) && std::ranges::any_of(neighbours_, displaced)) {
      // A follower's next Delay_Req will prove it unasked.
      const bool follower = message.type == ptp::Type::delay_req && serving();
      if (!follower && from.take_challenge(arrived)) writer_.challenge(id_, signals_++, from.identity(), arrived);
      return false;
    }
  }
  from.greet(said, arrived);
  return true;
}

/// What our oscillator read at the message that `said` repeats, if that was recent.
std::optional<LocalTime> Port::answers_ours(const Extensions& said, LocalTime arrived) const {
  const std::optional<Answer> answer = said.echo ? Answer{said.echo->master, said.echo->exchange.we_sent} : said.answer;
  if (!answer || answer->life != writer_.life(id_)) return std::nullopt;
  if (arrived - answer->asked_at > kOldestAnswer + 2 * settings_.profile.grace) return std::nullopt;
  return answer->asked_at;
}

void Port::answer(Neighbour* from, bool believed, const ptp::Message& request, const Extensions& said,
                  wire::Ipv4 address, LocalTime arrived) {
  if (believed && said.echo && said.echo->master == writer_.life(id_)) {
    recall_from(*from, said, settings_.profile);
    from->link().add(said.echo->exchange);
  }
  const bool for_another = state_ == PortState::relaying && said.echo && said.echo->master != writer_.life(id_);
  if (!serving() || for_another) return;
  if (!said.reading && settings_.profile.election == ElectionKind::stock) {
    if (!writer_.claim().reign.has_time()) return;  // for the reason given at may_sync()
    if (announced_leader_) stock_request_at_ = arrived;
  }
  writer_.delay_resp(
      id_, request, address, arrived, round_trip_to(from), said.reading,
      said.cabling_query ? cabling_answer(request.source.clock, *said.cabling_query, arrived) : std::nullopt);
}

std::optional<CablingQuery> Port::cabling_query(const Neighbour& master) const {
  if (settings_.ports[id_].switches_between == 0 || master.is_stock() || master.link().is_blind()) return std::nullopt;
  if (&master == relay_.neighbour && master_.neighbour && master.link().untrusted_growth() > 0ns)
    return CablingQuery{master_.neighbour->identity().clock};
  return master.link().is_listed() ? std::nullopt : std::optional(CablingQuery{});
}

std::optional<CablingAnswer> Port::cabling_answer(ClockIdentity follower, const CablingQuery& query,
                                                  LocalTime now) const {
  const PortSettings& port = settings_.ports[id_];
  const auto cabling = std::ranges::find(port.cabling, follower, &Cabling::to);
  if (cabling == port.cabling.end()) return std::nullopt;
  const std::optional<Surplus> surplus = surplus_to(query.third, now);
  return CablingAnswer{cabling->round_trip, -port.calibration - cabling->further_calibration, surplus ? query.third : 0,
                       surplus.value_or(Surplus{})};
}

void Port::take_cabling_answer(Link& link, const CablingAnswer& answer, LocalTime now) const {
  link.take_far_ends_cabling(answer);
  const std::optional<Surplus> own = surplus_to(answer.third, now);
  if (const auto accepted = own ? accepted_between(*own, answer.to_third) : std::nullopt)
    link.accept_if_explained(*accepted, now);
}

std::optional<Surplus> Port::surplus_to(ClockIdentity clock, LocalTime now) const {
  const auto heard = std::ranges::find(neighbours_, clock, [](const auto& each) { return each->identity().clock; });
  return heard != neighbours_.end() && (*heard)->link().is_listed() && (*heard)->link().has_not_grown()
             ? (*heard)->link().surplus(now)
             : std::nullopt;
}

News Port::measure(Upstream& upstream, const ptp::Message& message, const Extensions& said, LocalTime arrived) {
  Neighbour& from = *upstream.neighbour;
  Requester& requester = upstream.requester;
  if (from.life() != upstream.life) upstream.follow(&from, arrived);
  const PeerTime stamp = peer_time(message, said);
  bool synced = false;
  switch (message.type) {
    case ptp::Type::sync:
      if (!from.is_recent(message.timestamp)) break;
      synced = requester.sync_arrived({message.sequence, nonce_of(message.timestamp), arrived, message.corrected_by()});
      if ((message.flags & ptp::kTwoStep) == 0) synced = requester.sync_left({message.sequence, {}, stamp}, arrived);
      break;
    case ptp::Type::follow_up:
      if (said.reading && !from.is_recent(message.timestamp)) break;
      synced = requester.sync_left({message.sequence, said.sync_nonce, stamp + message.corrected_by()}, arrived);
      break;
    case ptp::Type::delay_resp:
      if (message.target != own_identity() || (!from.is_stock() && !answers_ours(said, arrived))) break;
      from.hear_delay_resp(message);
      recall_from(from, said, settings_.profile);
      if (said.cabling_answer && is_same_venue(said, settings_.profile))
        take_cabling_answer(from.link(), *said.cabling_answer, arrived);
      return upstream.finish(requester.request_arrived(message.sequence, stamp - message.corrected_by()));
    default:
      break;
  }
  return synced && from.is_stock() ? take_stock_sync(arrived) : News{.from = &from, .sync = synced};
}

/// ST 2059-2 allows 128 Syncs a second, and each that is taken becomes a pulse through the whole plant.
News Port::take_stock_sync(LocalTime now) {
  Neighbour& from = *master_.neighbour;
  if (!take_turn(master_.sync_due, kInterval, now)) return {.from = &from};
  if (take_turn(master_.request_due, from.request_interval(), now)) return {.from = &from, .sync = true};
  const TimedSync& sync = *master_.requester.latest_sync();
  const bool is_far_out = from.link().may_have_stepped(sync);
  if (is_far_out && take_turn(master_.early_request_due, kRequestsPerEarlyOne * from.request_interval(), now)) {
    master_.request_due = now + from.request_interval();
    return {.from = &from, .sync = true};
  }
  from.link().add(sync);
  // A smaller step does not restart the model, which would be the worse for an exchange so soon after the last.
  const bool checks = !is_far_out && from.link().is_contradicted() &&
                      take_turn(master_.check_due, kRequestsPerEarlyOne * from.request_interval(), now);
  if (checks) master_.checked_sync = sync.we_received;
  if (!checks) from.link().admit_contradiction();
  return {.from = &from, .exchange = true, .sync = checks};
}

News Port::departed(Ticket ticket, LocalTime at) {
  const auto sequence = static_cast<std::uint16_t>(ticket);
  if (ticket == ticket_of(ptp::Type::sync, sequence))
    writer_.follow_up(id_, syncs_ - static_cast<std::uint16_t>(syncs_ - sequence), at);
  if (ticket != ticket_of(ptp::Type::delay_req, sequence)) return {};
  const News relayed = relay_.finish(relay_.requester.request_left(sequence, at));
  return relayed.from ? relayed : master_.finish(master_.requester.request_left(sequence, at));
}

News Port::Upstream::finish(const std::optional<Exchange>& exchange) {
  if (!exchange || neighbour->life() != life) return {};
  if (exchange->we_received == checked_sync) {
    neighbour->link().check(*exchange);
  } else {
    neighbour->measure(*exchange);
  }
  echo = Echo{life, mirrored(*exchange)};
  return {.from = neighbour, .exchange = true};
}

void Port::Upstream::follow(Neighbour* other, LocalTime now) {
  neighbour = other;
  life = other ? other->life() : 0;
  since = request_due = early_request_due = check_due = sync_due = now;
  address = {};
  requester.reset();
  echo.reset();
}

void Port::set_carrier(bool up) {
  if (!up) master_.follow(nullptr);
  if (!up) relay_.follow(nullptr);
  dispatch(up ? PortEvent::link_up : PortEvent::link_down);
  if (up) return;
  stock_request_at_.reset();
  for (const auto& neighbour : neighbours_) neighbour->lose_carrier();
}

void Port::set_stamp_quality(const StampQuality& quality) {
  if (std::exchange(writer_.stamps(id_), quality) == quality) return;
  for (Upstream* upstream : {&master_, &relay_}) {
    upstream->requester.reset();
    upstream->echo.reset();
  }
  for (const auto& neighbour : neighbours_) neighbour->link().set_own_stamps(quality);
}

void Port::review_fault(bool needs_a_leader, bool has_grandmaster, LocalTime now) {
  const Neighbour* master = master_.neighbour;
  const bool is_ignored = master && master->is_stock() && master->leaves_requests_unanswered();
  const auto hears = [&](const auto& is_such) {
    return std::ranges::any_of(neighbours_,
                               [&](const auto& it) { return it->speaks(now) && is_such(it->claim().reign); });
  };
  const bool lacks_grandmaster = has_grandmaster &&
                                 hears([](const LeaderTerm& it) { return it.is_led_by_default(); }) &&
                                 !hears([](const LeaderTerm& it) { return it.office == LeaderKind::grandmaster; });
  fault_watch_.update({has_carrier(), is_answered(now), is_ignored, needs_a_leader, lacks_grandmaster}, now);
}

bool Port::decide_state(LocalTime now) {
  Neighbour* best = nullptr;
  for (const auto& neighbour : neighbours_) {
    if (!neighbour->speaks(now) || neighbour->follows_us()) continue;
    if (best && !precedes(neighbour->claim(), neighbour->identity().clock, best->claim(), best->identity().clock))
      continue;
    if ((best && !best->is_stock() && !neighbour->is_stock()) || yields_to(*neighbour)) best = neighbour.get();
  }
  const std::pair before(state_, master_.neighbour);
  if (best != master_.neighbour) master_.follow(best, now);
  const PortEvent following = decide_relay(now) ? PortEvent::recommend_relay : PortEvent::recommend_slave;
  dispatch(best ? following : PortEvent::recommend_master);
  const bool has_nothing_to_serve =
      settings_.role == ClockRole::device && is_large(settings_.ports[id_]) && !writer_.claim().reign.has_time();
  if (state_ == PortState::pre_master && !has_nothing_to_serve)
    qualifies_at_ = std::min(qualifies_at_, now + qualification_);
  if (now >= qualifies_at_) dispatch(PortEvent::qualified);
  return before != std::pair(state_, master_.neighbour);
}

/// Behind transparent switches, a fault may lie between the master and only some of its followers.
bool Port::master_fails(LocalTime now) const {
  const PortSettings& port = settings_.ports[id_];
  const Neighbour* master = master_.neighbour;
  if (!master || port.switches_between == 0 || port.unaware_between) return false;
  if (settings_.profile.election == ElectionKind::stock) return false;
  if (master->ignores_us() || is_faulty(*master, now)) return true;
  const bool tried = master->link().last_exchange() || now - master_.since > kLinkTimeout + settings_.profile.grace;
  return tried && !master->answers(now);
}

bool Port::is_better_relay(const Neighbour& one, const Neighbour& other, LocalTime now) const {
  if (one.ignores_us() != other.ignores_us()) return other.ignores_us();
  if (one.measures_poorly() != other.measures_poorly()) return other.measures_poorly();
  const bool good = claims_good_time(one, settings_.profile);
  if (good != claims_good_time(other, settings_.profile)) return good;
  if (is_faulty(one, now) != is_faulty(other, now)) return is_faulty(other, now);
  // Only one relay is measured, so a clock that depends on a sound one does not leave it to try another.
  const auto is_kept = [&](const Neighbour& it) { return &it == relay_.neighbour && !has_good_time_ && good; };
  if (!is_faulty(one, now) && is_kept(one) != is_kept(other)) return is_kept(one);
  return precedes(one.claim(), one.identity().clock, other.claim(), other.identity().clock);
}

/// Behind transparent switches, followers would otherwise first measure a backup as it takes over, and lose the lock.
bool Port::prepares_for_takeover() const {
  const PortSettings& port = settings_.ports[id_];
  return port.switches_between > 0 && port.cabling.size() <= kMostToPrepare &&
         settings_.profile.election == ElectionKind::show && master_.neighbour &&
         leads_with_quorum(*master_.neighbour) && master_.neighbour->link().could_give_a_lock();
}

bool Port::is_backup(const Neighbour& neighbour) const {
  return &neighbour != master_.neighbour &&
         have_one_role(neighbour.identity().clock, master_.neighbour->identity().clock);
}

/// One backup serves beside the leader, as a relay does, and every follower measures both. True when this port is to
/// serve.
bool Port::decide_backup(LocalTime now) {
  Neighbour* best = nullptr;
  for (const auto& other : neighbours_) {
    if (!is_backup(*other) || !other->announces(now)) continue;
    if (!best || other->identity().clock < best->identity().clock) best = other.get();
  }
  const bool serves = settings_.role == ClockRole::candidate && has_good_time_ &&
                      (!best || settings_.identity < best->identity().clock);
  follow_relay(serves ? nullptr : best, now);
  return serves;
}

/// While the master fails, the best of its followers serves the rest, and one that still has a good time comes first.
/// Even a poor one gives them an accurate link, which keeps their sample clocks together: see SampleClockSync.
/// All go on measuring the master too, and so see it recover. True when this port is to serve.
bool Port::decide_relay(LocalTime now) {
  const bool failing = master_fails(now);
  if (!failing && prepares_for_takeover()) return decide_backup(now);
  // A relay's Announces may arrive while all its Syncs are lost.
  if (Link* link = relay_.neighbour ? &relay_.neighbour->link() : nullptr) {
    const LocalTime last = std::max(relay_.since, link->last_exchange().value_or(relay_.since));
    if (now - last > kLeaderTimeout + settings_.profile.grace) link->reputation().note_silence(now);
  }
  Neighbour* best = nullptr;
  for (const auto& other : failing ? neighbours() : neighbours().first(0)) {
    if (other.get() == master_.neighbour || !other->announces(now) || other->follows_us()) continue;
    if (!best || is_better_relay(*other, *best, now)) best = other.get();
  }
  const bool good = best && claims_good_time(*best, settings_.profile);
  const bool is_better = best && (has_good_time_ ? good && yields_to(*best) : good || yields_to(*best));
  const bool outranked = is_better && !best->ignores_us() && !is_faulty(*best, now);
  // A clock that could relay measures the one that it yields to, which may not hear this side of the segment either.
  const bool rival = best && yields_to(*best) && (may_relay_ || best->claim().reign.id != writer_.claim().reign.id);
  const bool needed = best && (!has_good_time_ || rival);
  follow_relay(needed ? best : nullptr, now);
  return failing && !outranked && may_relay_ && (has_good_time_ || lacks_course(*master_.neighbour, now));
}

void Port::follow_relay(Neighbour* relay, LocalTime now) {
  if (relay == relay_.neighbour) return;
  relay_.follow(relay, now);
  if (relay) relay->link().reputation().resume();
}

void Port::dispatch(PortEvent event) {
  state_ = next_state(state_, event);
  if (state_ != PortState::pre_master) qualifies_at_ = LocalTime::never();
  if (!serving()) announced_leader_.reset();
  CORVANE_ASSERT((state_ == PortState::slave || state_ == PortState::relaying) == (master_.neighbour != nullptr));
}

/// A stock neighbour decides by what this clock announces, so this port must decide by the same.
bool Port::yields_to(const Neighbour& neighbour) const {
  if (!neighbour.is_stock() || settings_.role == ClockRole::boundary)
    return precedes(neighbour.claim(), neighbour.identity().clock, writer_.claim(), settings_.identity);
  const std::optional<AnnouncedLeader> own = writer_.announced_leader();
  return !own || neighbour.claim().reign.leader < own->dataset;
}

/// Figures 27 and 28: by leader first, then by topology.
bool Port::precedes(const AnnounceData& one, ClockIdentity one_clock, const AnnounceData& other,
                    ClockIdentity other_clock) const {
  if (one.reign.id != other.reign.id) return outranks(one.reign, other.reign, settings_.profile.election);
  const Tie tie = settings_.ports[id_].tie;
  if (one.cost == other.cost && tie != Tie::by_identity) return tie == Tie::follow;
  return std::pair(one.cost, one_clock) < std::pair(other.cost, other_clock);
}

void Port::pulse(LocalTime now) {
  if (serving()) {
    speak(now);
    if (may_sync(now)) writer_.sync(id_, syncs_++, now);
    // In a switch that is unaware of PTP a longer Announce would hold up the Sync, so the seats come after it.
    if (settings_.ports[id_].unaware_between) writer_.announce_privately(id_, signals_++, now);
  } else if (!spoke_at_ || now - *spoke_at_ > kInterval * 3 / 2) {
    // No Sync has come to answer, perhaps because the other end thinks that we serve. Or the Delay_Reqs are plain.
    if (!master_.neighbour || !master_.neighbour->is_stock() || hears_one_of_ours(now)) speak(now);
  }
}

void Port::speak(LocalTime now) {
  if (serving()) {
    announce(now);
  } else if (state_ == PortState::slave && may_signal(now)) {
    spoke_at_ = now;
    writer_.signal(id_, signals_++, now);
  }
}

/// Our own clocks need the claim with every pulse. Stock clocks get it at the profile's rate, if they may hear it.
void Port::announce(LocalTime now) {
  spoke_at_ = announced_at_ = now;
  const std::optional<AnnouncedLeader> leader = writer_.announced_leader();
  const bool changed = std::exchange(announced_leader_, leader) != leader;
  const Duration interval = settings_.profile.announce_interval();
  const bool due = interval == kInterval || changed || now >= next_announce_;
  if (!leader || !due) return writer_.announce_privately(id_, signals_++, now);
  next_announce_ = now + interval - kInterval / 2;
  const int count = changed && settings_.profile.election == ElectionKind::stock ? kQualifyingAnnounces : 1;
  for (int sent = 0; sent < count; ++sent) writer_.announce(id_, announces_++, *leader, now);
}

/// A stock clock goes on taking its master's Syncs until the Announces time out. After a quick restart, a grandmaster
/// that has no show time yet would steer it by the calendar. So a port that may not announce serves only our own.
bool Port::may_sync(LocalTime now) const { return announced_leader_ || crowded_ || hears_one_of_ours(now); }

bool Port::hears_one_of_ours(LocalTime now) const {
  return std::ranges::any_of(neighbours_, [now](const auto& each) { return each->speaks(now) && !each->is_stock(); });
}

bool Port::is_answered(LocalTime now) const {
  if (stock_request_at_ && now - *stock_request_at_ < kStockRequestTimeout) return true;
  return std::ranges::any_of(neighbours_, [now](const auto& neighbour) { return neighbour->answers(now); });
}

/// In a crowd, news waits for the next Delay_Req, unless it is a vote or other clocks may still be following this one.
bool Port::may_signal(LocalTime now) const {
  return !crowded_ || writer_.ballot().voters.size_before(pledges_at(settings_.voters)) > 0 || may_be_followed(now);
}

bool Port::may_be_followed(LocalTime now) const { return announced_at_ && now - *announced_at_ < kLeaderTimeout; }

void Port::request_delay(LocalTime now) {
  for (Upstream* upstream : {&master_, &relay_}) {
    if (!upstream->requester.request(requests_, now)) continue;
    upstream->neighbour->note_request();
    if (upstream->neighbour->is_stock()) {
      writer_.plain_delay_req(id_, requests_++);
      continue;
    }
    spoke_at_ = now;
    writer_.delay_req(id_, requests_++, now, upstream->echo, round_trip_to(upstream->neighbour),
                      request_address(*upstream, now), cabling_query(*upstream->neighbour));
  }
}

/// Transparent clocks may take only multicast, and a clock's former followers must hear that it
/// follows.
wire::Ipv4 Port::request_address(const Upstream& upstream, LocalTime now) const {
  const bool is_private =
      is_large(settings_.ports[id_]) && settings_.role == ClockRole::device && !may_be_followed(now);
  return is_private && upstream.address != wire::Ipv4{} ? upstream.address : ptp::kGroup;
}

void Port::list_round_trips(std::vector<RememberedLink>& into) const {
  for (const auto& neighbour : neighbours_) {
    const RoundTrip known = neighbour->link().round_trip();
    if (known != RoundTrip{}) into.push_back({id_, neighbour->identity().clock, known, neighbour->link().conviction()});
  }
  for (const auto& [clock, known] : unheard_) into.push_back(known);
}

void Port::recall(const RememberedLink& remembered) {
  const ClockIdentity clock = remembered.neighbour;
  const auto heard = std::ranges::find(neighbours_, clock, [](const auto& each) { return each->identity().clock; });
  if (heard != neighbours_.end()) return recall_into((*heard)->link(), remembered);
  unheard_[clock] = remembered;
}

/// The way to another follower on the segment runs through that follower's cable, of which the crew has said nothing.
bool Port::may_accept(const Neighbour& neighbour, LocalTime now) const {
  return neighbour.answers(now) && (!master_.neighbour || master_.neighbour == &neighbour);
}

void Port::accept_cable(LocalTime now) {
  for (const auto& neighbour : neighbours_) {
    if (may_accept(*neighbour, now)) neighbour->link().accept(now);
  }
}

void Port::change_venue(LocalTime now) {
  for (const auto& neighbour : neighbours_) neighbour->link().change_venue(now);
  unheard_.clear();
}

Duration Port::untrusted_growth(LocalTime now) const {
  Duration most{};
  for (const auto& neighbour : neighbours_) {
    if (may_accept(*neighbour, now)) most = std::max(most, neighbour->link().untrusted_growth());
  }
  return most;
}

Neighbour* Port::find(PortIdentity identity) const {
  const auto found = std::ranges::find(neighbours_, identity, &Neighbour::identity);
  return found == neighbours_.end() ? nullptr : found->get();
}

Neighbour& Port::admit(PortIdentity identity) {
  Neighbour* place = find({});
  if (!place && neighbours_.size() < kMostNeighbours) {
    place = neighbours_.emplace_back(std::make_unique<Neighbour>(settings_, id_)).get();
  }
  if (!place) place = std::ranges::min_element(neighbours_, {}, &Neighbour::last_seen)->get();
  if (place == relay_.neighbour) relay_.follow(nullptr);
  if (place == master_.neighbour) {
    master_.follow(nullptr);
    dispatch(PortEvent::recommend_master);
  }
  place->become(identity, settings_);
  place->link().set_stamps(writer_.stamps(id_), {});
  if (const auto remembered = unheard_.extract(identity.clock)) recall_into(place->link(), remembered.mapped());
  return *place;
}

}  // namespace corvane::timing
