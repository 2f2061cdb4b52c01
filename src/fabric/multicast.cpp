#include "fabric/multicast.hpp"

#include "base/assert.hpp"
#include "base/random.hpp"

namespace corvane::fabric {
namespace {

constexpr Duration kSweepInterval = 500ms;

/// A festival's streams fit without the table growing in mid-show.
constexpr std::size_t kExpectedEntries = 512;

}  // namespace

Multicast::Multicast(std::span<const PortKind> ports, std::uint64_t entropy, IgmpPorts& out) {
  Random random(entropy);
  entries_.reserve(kExpectedEntries);
  ports_.reserve(ports.size());
  for (PortId port = 0; port < ports.size(); ++port) {
    const std::size_t room = ports[port] == PortKind::trunk ? Querier::kMostMemberships : Querier::kMostAtTheEdge;
    ports_.push_back({ports[port], Querier(port, room, static_cast<wire::Challenge>(random.next()), out, *this)});
    if (ports[port] != PortKind::trunk) continue;
    ports_.back().subscriber.emplace(port, out);
    trunks_.push_back(port);
  }
}

bool Multicast::on_igmp(PortId port, const wire::IgmpMessage& message, LocalTime now) {
  Port& at = ports_[port];
  bool used = false;
  if (message.kind() == wire::IgmpMessage::Kind::report) {
    used = at.querier.on_report(message, now);
  } else if (message.kind() != wire::IgmpMessage::Kind::other && at.subscriber) {
    at.subscriber->on_query(message);
    used = true;
  }
  due_ = std::min(due_, at.due());
  return used;
}

void Multicast::on_carrier(PortId port, bool up, LocalTime now) {
  ports_[port].querier.on_carrier(up, now);
  if (ports_[port].subscriber) ports_[port].subscriber->on_carrier(up);
  due_ = kAtOnce;
}

void Multicast::on_membership(PortId port, wire::Membership membership, bool wanted) {
  Entry& entry = entries_.try_emplace(membership.key(), Entry{membership}).first->second;
  if (membership.any_source()) any_source_ |= bit_of(membership.group);
  const auto place = std::ranges::lower_bound(entry.members, port);
  CORVANE_ASSERT(wanted != (place != entry.members.end() && *place == port));
  if (wanted) {
    entry.members.insert(place, port);
  } else {
    entry.members.erase(place);
  }
  ask_trunks(entry);
  if (entry.members.empty()) entries_.erase(membership.key());
}

void Multicast::found_upstream(Entry& entry, PortId port) {
  entry.upstream = port;
  ask_trunks(entry);
}

// A neighbour is never asked for what only it wants, so in a tree no join can keep itself alive.
void Multicast::ask_trunks(const Entry& entry) {
  for (const PortId trunk : trunks_) {
    const bool wanted_elsewhere = entry.members.size() > 1 || (!entry.members.empty() && entry.members[0] != trunk);
    ports_[trunk].subscriber->set(entry.membership, wanted_elsewhere && entry.upstream.value_or(trunk) == trunk);
  }
  due_ = kAtOnce;
}

void Multicast::sweep() {
  any_source_ = 0;
  for (auto& [key, entry] : entries_) {
    if (entry.membership.any_source()) any_source_ |= bit_of(entry.membership.group);
    if (std::exchange(entry.flowing, false) || !entry.upstream) continue;
    entry.upstream.reset();
    ask_trunks(entry);
  }
}

LocalTime Multicast::run_timers(LocalTime now) {
  if (now >= sweep_due_) {
    sweep();
    sweep_due_ = now + kSweepInterval;
  }
  // Queriers go first, because what they forget changes what the subscribers have to say.
  for (Port& port : ports_) port.querier.run(now);
  for (const PortId trunk : trunks_) ports_[trunk].subscriber->run(now);

  due_ = sweep_due_;
  for (const Port& port : ports_) due_ = std::min(due_, port.due());
  return due_;
}

}  // namespace corvane::fabric
