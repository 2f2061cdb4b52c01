#include "timing/port.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;

constexpr std::size_t kMostNeighbours = kMostVoters;

/// Beyond a second, a correctionField is a fault or an attack, not time spent in a switch.
constexpr Duration kLongestCorrection = 1s;

/// With more clocks than this behind one port, a message from each at once would hold up the sound on a slow link.
constexpr std::size_t kCrowd = 8;

/// Devices that share a segment lose their master together. They take turns to serve, in the order in which they would
/// yield to one another, so the first to speak silences the rest. Grandmasters and switches go before them all.
Duration qualification_of(const Settings& settings, const PortSettings& port) {
  if (settings.role != ClockRole::device || port.switches_between == 0) return {};
  const auto ahead = std::ranges::count_if(port.cabling, [&](const Cabling& to) { return to.to < settings.identity; });
  return 2ms + ahead * std::min<Duration>(500us, 2 * kInterval / std::max<std::int64_t>(std::ssize(port.cabling), 1));
}

/// Far longer than any round trip that is of use, and far shorter than sequence numbers take to come round.
constexpr Duration kOldestAnswer = 3s;

PeerTime peer_time(const ptp::Message& message, const Extensions& said) {
  return said.reading ? said.reading->oscillator : PeerTime{message.timestamp.ns};
}

Exchange mirrored(const Exchange& ours) {
  return {{ours.we_sent.ns}, {ours.they_received.ns}, {ours.they_sent.ns}, {ours.we_received.ns}};
}

void recall_from(Neighbour& neighbour, const Extensions& said) {
  if (said.reading) neighbour.link().recall(said.reading->round_trip);
}

RoundTrip round_trip_to(const Neighbour* neighbour) { return neighbour ? neighbour->link().round_trip() : RoundTrip{}; }

}  // namespace

Port::Port(const Settings& settings, PortId id, Voice& voice)
    : settings_(settings),
      id_(id),
      voice_(voice),
      crowded_(settings.ports[id].cabling.size() > kCrowd),
      qualification_(qualification_of(settings, settings.ports[id])),
      requester_(settings.profile.grace) {
  neighbours_.push_back(std::make_unique<Neighbour>(settings, id));
}

News Port::receive(const ptp::Message& message, const Extensions& said, wire::Ipv4 from, LocalTime arrived) {
  if (state_ == PortState::disabled || std::chrono::abs(message.corrected_by()) > kLongestCorrection) return {};
  const bool ours = said.reading && said.claim;
  const bool announce = message.type == ptp::Type::announce;
  const bool stock = announce && !ours && settings_.profile.election == ElectionKind::stock;

  // Followers that share a port hear one another, and have no need to know one another.
  Neighbour* neighbour = find(message.source);
  if (!neighbour && (stock || (ours && (announce || serving())))) neighbour = &admit(message.source);
  const bool believed = neighbour && believe(*neighbour, message, said, arrived);

  if (message.type == ptp::Type::delay_req) answer(neighbour, believed, message, said, from, arrived);
  if (message.type == ptp::Type::signaling && message.target == own_identity() && said.reading && !said.answer) {
    voice_.prove(id_, message, *said.reading, arrived);
  }
  if (!believed) return {};
  if ((ours || stock) && message.type != ptp::Type::delay_req)
    neighbour->link().set_stamps(voice_.stamps(id_), said.stamps);
  if (message.type == ptp::Type::sync) neighbour->hear_sync(message);
  if (ours) neighbour->hear(message, said);
  if (stock) neighbour->hear_stock(message, said.path_trace, arrived);
  if (ours || stock) return {.from = neighbour, .claim = true};

  // The Announce that makes a new master may have come in this same turn.
  if (neighbour != master_ && message.type == ptp::Type::sync) decide_state(arrived);
  return neighbour == master_ ? measure(message, said, arrived) : News{};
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
      if (!from.is_proven(life) && master_ && master_->serves() && displaced(master_)) return false;
    } else if (!from.is_proven(life) && std::ranges::any_of(neighbours_, displaced)) {
      // A follower's next Delay_Req will prove it unasked.
      const bool follower = message.type == ptp::Type::delay_req && serving();
      if (!follower && from.take_challenge(arrived)) voice_.challenge(id_, signals_++, from.identity(), arrived);
      return false;
    }
  }
  from.greet(said, arrived);
  return true;
}

/// What our oscillator read at the message that `said` repeats, if that was recent.
std::optional<LocalTime> Port::answers_ours(const Extensions& said, LocalTime arrived) const {
  const std::optional<Answer> answer = said.echo ? Answer{said.echo->master, said.echo->exchange.we_sent} : said.answer;
  if (!answer || answer->life != voice_.life(id_)) return std::nullopt;
  if (arrived - answer->asked_at > kOldestAnswer + 2 * settings_.profile.grace) return std::nullopt;
  return answer->asked_at;
}

void Port::answer(Neighbour* from, bool believed, const ptp::Message& request, const Extensions& said,
                  wire::Ipv4 address, LocalTime arrived) {
  if (believed && said.echo && said.echo->master == voice_.life(id_)) {
    recall_from(*from, said);
    from->link().add(said.echo->exchange);
  }
  if (serving()) voice_.delay_resp(id_, request, address, arrived, round_trip_to(from), said.reading);
}

News Port::measure(const ptp::Message& message, const Extensions& said, LocalTime arrived) {
  if (master_->life() != master_life_) follow(master_);
  const PeerTime stamp = peer_time(message, said);
  bool synced = false;
  switch (message.type) {
    case ptp::Type::sync:
      if (!master_->is_recent(message.timestamp)) break;
      synced = requester_.sync_arrived(message.sequence, arrived, message.corrected_by());
      if ((message.flags & ptp::kTwoStep) == 0) synced = requester_.sync_left(message.sequence, stamp);
      break;
    case ptp::Type::follow_up:
      synced = requester_.sync_left(message.sequence, stamp + message.corrected_by());
      break;
    case ptp::Type::delay_resp:
      if (message.target != own_identity() || (!master_->is_stock() && !answers_ours(said, arrived))) break;
      recall_from(*master_, said);
      return finish(requester_.request_arrived(message.sequence, stamp - message.corrected_by()));
    default:
      break;
  }
  return {.from = master_, .sync = synced};
}

News Port::departed(Ticket ticket, LocalTime at) {
  const auto sequence = static_cast<std::uint16_t>(ticket);
  if (ticket == ticket_of(ptp::Type::sync, sequence)) voice_.follow_up(id_, sequence, at);
  if (ticket != ticket_of(ptp::Type::delay_req, sequence) || !master_) return {};
  return finish(requester_.request_left(sequence, at));
}

News Port::finish(const std::optional<Exchange>& exchange) {
  if (!exchange || master_->life() != master_life_) return {};
  master_->link().add(*exchange);
  echo_ = Echo{master_life_, mirrored(*exchange)};
  return {.from = master_, .exchange = true};
}

void Port::set_carrier(bool up) {
  if (!up) follow(nullptr);
  dispatch(up ? PortEvent::link_up : PortEvent::link_down);
  if (up) return;
  for (const auto& neighbour : neighbours_) neighbour->lose_carrier();
}

bool Port::decide_state(LocalTime now) {
  Neighbour* best = nullptr;
  for (const auto& neighbour : neighbours_) {
    if (!neighbour->speaks(now) || neighbour->follows_us()) continue;
    const Claim& rival = best ? best->claim() : voice_.claim();
    const ClockIdentity rival_clock = best ? best->identity().clock : settings_.identity;
    if (precedes(neighbour->claim(), neighbour->identity().clock, rival, rival_clock)) best = neighbour.get();
  }
  const std::pair before(state_, master_);
  if (best != master_) follow(best);
  dispatch(best ? PortEvent::recommend_slave : PortEvent::recommend_master);
  if (state_ == PortState::pre_master) qualifies_at_ = std::min(qualifies_at_, now + qualification_);
  if (now >= qualifies_at_) dispatch(PortEvent::qualified);
  return before != std::pair(state_, master_);
}

void Port::dispatch(PortEvent event) {
  state_ = next_state(state_, event);
  if (state_ != PortState::pre_master) qualifies_at_ = LocalTime::never();
  CORVANE_ASSERT((state_ == PortState::slave) == (master_ != nullptr));
}

/// Figures 27 and 28: by leader first, then by topology.
bool Port::precedes(const Claim& one, ClockIdentity one_clock, const Claim& other, ClockIdentity other_clock) const {
  if (one.reign.id != other.reign.id) return outranks(one.reign, other.reign, settings_.profile.election);
  const Tie tie = settings_.ports[id_].tie;
  if (one.cost == other.cost && tie != Tie::by_identity) return tie == Tie::follow;
  return std::pair(one.cost, one_clock) < std::pair(other.cost, other_clock);
}

void Port::follow(Neighbour* master) {
  master_ = master;
  master_life_ = master ? master->life() : 0;
  requester_.reset();
  echo_.reset();
}

void Port::pulse(LocalTime now) {
  if (serving()) {
    speak(now);
    voice_.sync(id_, syncs_++, now);
  } else if (!spoke_at_ || now - *spoke_at_ > kInterval * 3 / 2) {
    speak(now);  // no Sync has come to answer, perhaps because the other end thinks that we serve
  }
}

void Port::speak(LocalTime now) {
  if (serving()) {
    spoke_at_ = announced_at_ = now;
    voice_.announce(id_, announces_++, now);
  } else if (state_ == PortState::slave && may_signal(now)) {
    spoke_at_ = now;
    voice_.signal(id_, signals_++, now);
  }
}

/// In a crowd, news waits for the next Delay_Req, unless it is a vote or other clocks may still be following this one.
bool Port::may_signal(LocalTime now) const {
  return !crowded_ || voice_.ballot().voters.size_before(pledges_at(settings_.voters)) > 0 ||
         (announced_at_ && now - *announced_at_ < kLeaderTimeout);
}

void Port::request_delay(LocalTime now) {
  // ST 2059-2 allows 128 Syncs a second, and each exchange would become a pulse through the whole plant.
  if (master_ && master_->is_stock() && requested_at_ && now - *requested_at_ < kInterval * 3 / 4) return;
  const std::optional<std::uint16_t> sequence = master_ ? requester_.request(now) : std::nullopt;
  if (!sequence) return;
  spoke_at_ = requested_at_ = now;
  voice_.delay_req(id_, *sequence, now, echo_, round_trip_to(master_));
}

void Port::list_round_trips(std::vector<RememberedLink>& into) const {
  for (const auto& neighbour : neighbours_) {
    const RoundTrip known = neighbour->link().round_trip();
    if (known != RoundTrip{}) into.push_back({id_, neighbour->identity().clock, known});
  }
  for (const auto& [clock, known] : unheard_) into.push_back({id_, clock, known});
}

void Port::recall(ClockIdentity clock, RoundTrip remembered) {
  const auto heard = std::ranges::find(neighbours_, clock, [](const auto& each) { return each->identity().clock; });
  if (heard != neighbours_.end()) return (*heard)->link().recall(remembered);
  unheard_[clock] = remembered;
}

void Port::accept_cable(LocalTime now) {
  for (const auto& neighbour : neighbours_) {
    if (neighbour->identity() != PortIdentity{}) neighbour->link().accept(now);
  }
  for (auto& [clock, known] : unheard_) known = known.accepted();
}

Duration Port::untrusted_growth(LocalTime now) const {
  Duration most{};
  for (const auto& neighbour : neighbours_) {
    if (neighbour->answers(now)) most = std::max(most, neighbour->link().untrusted_growth());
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
  if (place == master_) {
    follow(nullptr);
    dispatch(PortEvent::recommend_master);
  }
  place->become(identity);
  place->link().set_stamps(voice_.stamps(id_), {});
  if (const auto remembered = unheard_.extract(identity.clock)) place->link().recall(remembered.mapped());
  return *place;
}

}  // namespace corvane::timing
