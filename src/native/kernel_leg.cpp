#include "native/kernel_leg.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "native/local_groups.hpp"
#include "wire/stream_group.hpp"

namespace corvane::native {
namespace {

/// The only port whose stamps must be exact (IEEE 1588 annex C).
constexpr std::uint16_t kPtpEventPort = 319;

constexpr Duration kLinkCheckInterval = 50ms;
constexpr Duration kDeadLinkCheckInterval = 5ms;

/// PTP and the controllers' beacons are often silent for longer than a stream may be.
constexpr std::uint32_t kSilencesOfSlowGroups = 8;

/// The kernel loops a host's own datagrams back to any member, and its address may change.
wire::Membership membership(wire::Endpoint group, wire::Ipv4 source) {
  return {group.address, source == platform::kThisHost ? wire::Ipv4{} : source};
}

std::vector<Result<PacketRing>> make_rings(std::size_t count, std::size_t frames) {
  std::vector<Result<PacketRing>> rings;
  while (rings.size() < count) rings.push_back(PacketRing::open(frames));
  return rings;
}

}  // namespace

KernelLeg::KernelLeg(Leg leg, Interface interface, Descriptor claim, const Settings& settings, WakeEvent& control)
    : leg_(leg),
      interface_(std::move(interface)),
      claim_(std::move(claim)),
      uses_only_sockets_(settings.sockets_only),
      control_(control),
      addresses_(leg, interface_.name(), interface_.address(), settings.fixed_address),
      index_(interface_.state().index),
      stamper_(interface_.name(), std::bind_front(ask_for_card, interface_.name()), machine_now()),
      memberships_(interface_.name()),
      counters_{.port = port_of(leg)} {
  reopen();
}

std::string KernelLeg::describe() const {
  return fmt::format("{} on {}, stamped by the {}",
                     address() == wire::Ipv4{} ? "waiting for an address" : dotted(address()), interface_.name(),
                     stamper_.state() == StampState::card ? "card" : "kernel");
}

MediaLeg& KernelLeg::add_lane(WakeEvent& wake) {
  are_lanes_stale_ = true;
  const KernelMediaLeg* first = lanes_.empty() ? nullptr : lanes_.front().leg.get();
  return *lanes_.emplace_back(Lane{std::make_unique<KernelMediaLeg>(leg_, control_, first), &wake}).leg;
}

void KernelLeg::prepare_media(std::size_t outputs, Duration latency) {
  if (outputs == 0 || uses_only_sockets_) return;
  const bool permitted = static_cast<bool>(Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)));
  spdlog::info("{} media comes through {}", name(leg_),
               permitted ? "packet rings" : "sockets; with cap_net_raw it would cost far less");
  if (permitted) open_rings(ring_sizer_.begin(outputs, latency));
}

// The longest rings come in a later turn, since control would lose its lock if it waited for their memory.
void KernelLeg::make_room_for(std::size_t packets) {
  if (const std::optional<std::size_t> frames = ring_sizer_.grow_to_usual(packets)) open_rings(*frames);
  if (const std::optional<std::size_t> frames = ring_sizer_.grow_further(packets)) ordered_frames_ = *frames;
}

void KernelLeg::open_rings(std::size_t frames) { take_up(make_rings(lanes_.size(), frames)); }

void KernelLeg::attend_ordered_rings() {
  if (coming_rings_.valid() && coming_rings_.wait_for(0s) != std::future_status::timeout) take_up(coming_rings_.get());
  if (ordered_frames_ > 0 && !coming_rings_.valid())
    coming_rings_ = std::async(make_rings, lanes_.size(), std::exchange(ordered_frames_, 0));
}

// For a moment both rings take packets, so none is lost.
void KernelLeg::take_up(NewRings rings) {
  look_at_outgoing(true);
  for (std::size_t each = 0; each < rings.size(); ++each) {
    Lane& lane = lanes_[each];
    Result<PacketRing>& ring = rings[each];
    const Result<> ready =
        ring.and_then([this](const PacketRing& it) { return index_ != 0 ? it.move_to(index_) : Result<>(); });
    if (!ready) return note(ready);
    if (!lane.rings.empty()) lane.rings.back()->stop_taking();
    lane.rings.push_back(std::make_shared<PacketRing>(std::move(*ring)));
    publish_to_lanes();
  }
}

void KernelLeg::find_local_listeners() {
  if (!frames_ || source_ports_.empty()) return;
  const std::vector<std::uint32_t> before = std::exchange(local_groups_, local_groups(index_));
  are_lanes_stale_ |= local_groups_ != before;
}

void KernelLeg::set_source_ports(const std::vector<platform::MediaThread::SourcePort>& ports) {
  source_ports_.clear();
  for (const auto& [wanted, fallback] : ports) source_ports_[wanted] = fallback;
  if (!uses_only_sockets_ && !frames_ && !ports.empty()) {
    if (std::optional<FrameSocket> socket = FrameSocket::open())
      frames_ = std::make_shared<FrameSocket>(std::move(*socket));
  }
  find_local_listeners();
  are_lanes_stale_ = true;
  attend_lanes();
}

void KernelLeg::set_unicast_ports(const std::vector<std::uint16_t>& ports) {
  for (const std::uint16_t old : std::exchange(unicast_ports_, ports)) {
    const auto sends_from_it = [&](const auto& it) { return it.first == old || it.second == old; };
    if (!is_for_a_lane({old, address()}) && std::ranges::none_of(source_ports_, sends_from_it))
      sockets_.erase({old, address()});
  }
  are_lanes_stale_ = true;
}

bool KernelLeg::is_port_in_use(std::uint16_t port) const {
  const auto found = sockets_.find({port, address()});
  return index_ != 0 && found != sockets_.end() && !found->second;
}

void KernelLeg::retry_unicast_ports() {
  for (const std::uint16_t port : unicast_ports_) {
    if (!is_port_in_use(port)) continue;
    // Its failure has been logged once.
    Result<UdpSocket> socket = UdpSocket::open(index_, {address(), port});
    if (socket) sockets_[{port, address()}] = std::make_shared<UdpSocket>(std::move(*socket));
    are_lanes_stale_ |= socket.has_value();
  }
}

bool KernelLeg::is_for_a_lane(SocketName name) const {
  return name.second != wire::Ipv4{} && std::ranges::count(unicast_ports_, name.first) > 0;
}

void KernelLeg::tick() {
  joins_.tick();
  has_answered_ = false;
  if (++ticks_ % (1s / kQuietAfter) != 0) return;
  report_full_rings();
  retry_unicast_ports();
}

// The first lane counts what it never saw as lost on this leg, which would else be blamed on the network.
void KernelLeg::report_full_rings() {
  if (lanes_.empty()) return;
  std::uint64_t dropped = 0;
  for (const auto& ring : lanes_.front().rings) dropped += ring->take_dropped();
  if (dropped > 0)
    note(fail("{} packets arrived but were dropped, because this machine did not read them in time", dropped));
}

void KernelLeg::attend_lanes() {
  attend_ordered_rings();
  for (const Lane& lane : lanes_) {
    if (lane.leg->take_query()) answer_query();
  }
  if (std::exchange(are_lanes_stale_, false) && !lanes_.empty()) publish_to_lanes();
}

void KernelLeg::publish_to_lanes() {
  hear_lanes();
  stream_joins_ = std::make_shared<StreamJoins>(joins_, unicast_ports_);
  const std::vector<StreamJoins::Join>& streams = stream_joins_->list();
  const wire::Ipv4 address = interface_.address();
  KernelMediaLeg::Links links{address, counters_.carrier, stream_joins_};
  for (const auto& [wanted, fallback] : source_ports_) {
    if (address == wire::Ipv4{}) break;
    SharedSocket socket = socket_for({wanted, address});
    if (!socket) socket = socket_for({fallback, address});
    if (socket) links.senders[wanted] = socket;
  }
  links.interface_index = index_;
  links.frames = frames_;
  links.local_groups = local_groups_;
  for (const auto& [group, source] : streams) links.local_groups.push_back(group.address.bits);
  std::ranges::sort(links.local_groups);
  for (Lane& lane : lanes_) {
    if (!lane.outbox && !links.senders.empty()) lane.outbox = std::make_shared<Outbox>();
    links.outbox = lane.outbox;
    const std::map<std::uint16_t, SharedSocket> before = std::exchange(lane.receivers, {});
    for (const auto& [group, source] : streams) {
      if (lane.receivers.contains(group.port) || (!lane.rings.empty() && PacketRing::takes(group))) continue;
      lane.receivers[group.port] = before.contains(group.port) ? before.at(group.port) : open_socket({group.port, {}});
    }
    links.rings = lane.rings;
    links.receivers.clear();
    for (const auto& [port, socket] : lane.receivers) {
      if (socket) links.receivers.push_back(socket);
    }
    // The kernel gives a unicast datagram to one socket only, so the standby gets none.
    for (const std::uint16_t port : std::set(unicast_ports_.begin(), unicast_ports_.end())) {
      if (&lane != &lanes_.front() || address == wire::Ipv4{}) break;
      if (const SharedSocket& socket = socket_for({port, address})) links.receivers.push_back(socket);
    }
    lane.leg->publish(links);
    lane.wake->raise();
  }
}

void KernelLeg::hear_lanes() {
  stream_joins_->take_heard([this](const StreamJoins::Join& join) {
    joins_.note_heard(join.group, join.source);
    if (join.source != platform::kThisHost && join.source != interface_.address())
      stream_heard_in_ = heard_in_ = ticks_;
  });
}

// Any stream may turn out to be sent by this machine, until it is heard from the cable.
void KernelLeg::look_at_outgoing(bool looks) {
  if (std::exchange(looks_at_outgoing_, looks) == looks) return;
  for (const Lane& lane : lanes_) {
    if (!lane.rings.empty()) lane.rings.back()->look_at_outgoing(looks);
  }
}

evidence::PortCounters KernelLeg::all_counters() const {
  evidence::PortCounters all = counters_;
  for (const Lane& lane : lanes_) lane.leg->add_counters_to(all);
  return all;
}

void KernelLeg::send(const wire::Datagram& datagram, platform::StampTag tag) {
  const bool has_address = interface_.address() != wire::Ipv4{};
  const UdpSocket* socket = has_address ? socket_for({datagram.source.port, interface_.address()}).get() : nullptr;
  if (socket == nullptr || !counters_.carrier) {
    ++counters_.no_carrier;
    return;
  }
  const Stamper stamper =
      tag == platform::kNoStamp ? Stamper::none : stamper_.prepare_departure(datagram.payload, machine_now());
  if (!socket->send(datagram, stamper)) {
    ++(errno == EAGAIN || errno == ENOBUFS ? counters_.overflowed : counters_.no_carrier);
    return;
  }
  ++counters_.frames_out;
  counters_.bytes_out += datagram.payload.size();
  if (tag == platform::kNoStamp) return;
  awaited_.push_back({tag});
  auto& opening = awaited_.back().opening;
  opening.assign(datagram.payload.data(),
                 datagram.payload.data() + std::min(datagram.payload.size(), opening.capacity()));
}

void KernelLeg::join(wire::Endpoint group, wire::Ipv4 source) {
  if (!wire::is_stream(group)) socket_for({group.port, {}});
  are_lanes_stale_ = true;
  joins_.add(group, source);
  memberships_.join(membership(group, source));
  if (!wire::is_stream(group)) return;
  look_at_outgoing(true);
  // A switch goes on sending for 2 s after a leave, and might stop between this join and the kernel's report of it.
  reporter_.add(membership(group, source));
  reporter_.send();
}

void KernelLeg::leave(wire::Endpoint group, wire::Ipv4 source) {
  are_lanes_stale_ = true;
  if (!joins_.remove(group, source)) return;
  // A join of the host's own stream and a join from any source are one membership in the kernel.
  const wire::Membership held = membership(group, source);
  if (held.any_source() && (joins_.has(held.group, {}) || joins_.has(held.group, platform::kThisHost))) return;
  memberships_.leave(held);
}

void KernelLeg::listen(std::uint16_t udp_port) {
  listening_.insert(udp_port);
  if (interface_.address() != wire::Ipv4{}) socket_for({udp_port, interface_.address()});
}

void KernelLeg::move_to(wire::Ipv4 address) {
  std::erase_if(sockets_, [](const auto& each) { return each.first.second != wire::Ipv4{}; });
  interface_.set_address(address);
  are_lanes_stale_ = true;
  for (const std::uint16_t udp_port : listening_) listen(udp_port);
}

const SharedSocket& KernelLeg::socket_for(SocketName name) {
  const auto [entry, is_new] = sockets_.try_emplace(name);
  if (is_new) entry->second = open_socket(name);
  return entry->second;
}

SharedSocket KernelLeg::open_socket(SocketName name) {
  SharedSocket socket;
  if (index_ == 0) return socket;
  note(UdpSocket::open(index_, {name.second, name.first}).map([&](UdpSocket opened) {
    socket = std::make_shared<UdpSocket>(std::move(opened));
  }));
  return socket;
}

void KernelLeg::note(const Result<>& outcome) {
  if (!outcome) trouble_ = Error{fmt::format("{}: {}", interface_.name(), outcome.error().message)};
}

bool KernelLeg::check_link(LocalTime now, bool may_have_lost_ptp) {
  if (now < link_due_) return false;
  if (addresses_.address() != address()) move_to(addresses_.address());
  const bool changed = check_interface();
  if (now >= tick_due_) {
    tick_due_ = now + kQuietAfter;
    tick();
  }
  if (now >= joins_due_) {
    joins_due_ = now + kJoinCheckInterval;
    find_local_listeners();
    if (!changed) repeat_silent_joins(may_have_lost_ptp);
  }
  report_through_silent_cut();
  link_due_ = now + (counters_.carrier && !is_silently_cut() ? kLinkCheckInterval : kDeadLinkCheckInterval);
  return changed;
}

LocalTime KernelLeg::end_turn(LocalTime /*now*/) {
  attend_lanes();
  return link_due_;
}

bool KernelLeg::check_interface() {
  hear_lanes();
  const LinkState state = interface_.state();
  const bool replaced = std::exchange(index_, state.index) != state.index;
  if (replaced) reopen();
  if (replaced) stamper_.note_new_interface();
  const bool up = state.carrier && interface_.address() != wire::Ipv4{};
  const bool changed = std::exchange(counters_.carrier, up) != up || replaced;
  are_lanes_stale_ |= changed;
  if (changed && up) stamper_.note_link_up();
  stamper_.review(machine_now());
  // A switch forgets a port's groups with its carrier, and Linux says nothing when the carrier returns.
  if (changed && up) {
    joins_.count_silences([&](wire::Endpoint group, wire::Ipv4 source, std::uint32_t /*silences*/) {
      memberships_.report_again(membership(group, source));
    });
  }
  return changed;
}

// The report may have been lost, or a switch further off may have forgotten it.
void KernelLeg::repeat_silent_joins(bool may_have_lost_ptp) {
  if (!memberships_.catch_up() || !counters_.carrier) return;
  // Any clock on this side of that switch, of any domain, keeps PTP's group from falling silent.
  checks_in_doubt_ = may_have_lost_ptp ? checks_in_doubt_ + 1 : 0;
  bool may_be_local = source_ports_.empty();
  for (const Lane& lane : lanes_) may_be_local |= lane.leg->take_heard_outgoing();
  joins_.count_silences([&](wire::Endpoint group, wire::Ipv4 source, std::uint32_t silences) {
    may_be_local |= silences > 0 && wire::is_stream(group);
    if (group.port == kPtpEventPort) silences = std::max(silences, checks_in_doubt_);
    if (silences > 0 && (wire::is_stream(group) || silences % kSilencesOfSlowGroups == 0)) {
      memberships_.report_again(membership(group, source));
    }
  });
  look_at_outgoing(may_be_local);
}

// A switch that has forgotten a port's groups asks for them when the port returns, and Linux waits up to 10 s to
// answer.
void KernelLeg::answer_query() {
  if (std::exchange(has_answered_, true) || !memberships_.catch_up()) return;
  hear_lanes();
  joins_.for_each_quiet([&](wire::Endpoint group, wire::Ipv4 source) {
    if (wire::is_stream(group)) memberships_.report_again(membership(group, source));
  });
}

void KernelLeg::report_through_silent_cut() {
  const bool is_cut = is_silently_cut();
  if (!std::exchange(was_silently_cut_, is_cut) && !is_cut) return;
  joins_.for_each_quiet([&](wire::Endpoint group, wire::Ipv4 source) {
    if (wire::is_stream(group)) reporter_.add(membership(group, source));
  });
  reporter_.send();
}

void KernelLeg::reopen() {
  for (const auto& [name, old] : std::exchange(sockets_, {})) socket_for(name);
  for (Lane& lane : lanes_) {
    lane.receivers.clear();
    if (!lane.rings.empty() && index_ != 0) note(lane.rings.back()->move_to(index_));
  }
  memberships_.move_to(index_);
  reporter_.open(index_);
}

// PTP's event port comes before its general one. A card's stamp grows less sure as it waits, so timing alone never
// does.
TrueTime KernelLeg::watch(std::vector<pollfd>& watched, Sleep sleep) {
  const bool is_resting = sleep == Sleep::through_all_messages;
  unwatched_.clear();
  for (const auto& [name, socket] : sockets_) {
    if (socket && !is_for_a_lane(name))
      (is_resting ? unwatched_ : watched).push_back({.fd = socket->number(), .events = POLLIN});
  }
  return TrueTime::never();
}

void KernelLeg::collect(std::span<const pollfd> polled, Turn& turn) {
  if (!unwatched_.empty()) {
    wait_for(unwatched_, 0ns);
    polled = unwatched_;
  }
  for (const pollfd& each : polled) {
    if (each.revents != 0) collect_ready(each, turn);
  }
}

void KernelLeg::collect_ready(const pollfd& ready, Turn& turn) {
  const auto found =
      std::ranges::find_if(sockets_, [&](auto& entry) { return entry.second && entry.second->number() == ready.fd; });
  if (found == sockets_.end()) return;

  const bool departures = (ready.revents & POLLERR) != 0;
  const std::span<const Stamped> batch =
      departures ? found->second->departures(*inbox_) : found->second->arrivals(*inbox_);
  stamper_.compare_clocks(found->first.first == kPtpEventPort);
  turn.begin();
  for (const Stamped& stamped : batch) departures ? take_departure(stamped, turn) : take_arrival(stamped, turn);
}

void KernelLeg::take_arrival(const Stamped& stamped, Turn& turn) {
  const wire::Datagram& datagram = stamped.datagram;
  const auto [destination, udp_port] = datagram.destination;
  ++counters_.frames_in;
  const bool wanted = destination.is_multicast() ? joins_.cover(datagram, interface_.address())
                                                 : destination == interface_.address() && listening_.contains(udp_port);
  if (wanted && datagram.source.address != interface_.address()) heard_in_ = ticks_;
  if (stamped.truncated || !wanted) {
    ++(stamped.truncated ? counters_.malformed : counters_.unwanted);
  } else if (udp_port != kPtpEventPort) {
    turn.arrived(leg_, datagram, turn.stamp(stamper_.kernel_time(stamped).value_or(TrueTime::never())));
  } else {
    const bool is_looped_back = datagram.source.address == interface_.address();  // so no card has seen it
    const auto at = is_looped_back ? stamper_.event_time(stamped) : stamper_.time_arrival(stamped, machine_now());
    if (at) turn.arrived(leg_, datagram, turn.stamp(*at));
  }
}

void KernelLeg::take_departure(const Stamped& stamped, Turn& turn) {
  const auto awaited = std::find_if(awaited_.rbegin(), awaited_.rend(), [&](const AwaitedStamp& each) {
    const Bytes sent = stamped.datagram.payload;
    return std::search(sent.begin(), sent.end(), each.opening.begin(), each.opening.end()) != sent.end();
  });
  const std::optional<TrueTime> at = stamper_.time_departure(stamped, machine_now());
  if (awaited != awaited_.rend() && at) turn.departed(leg_, awaited->tag, turn.stamp(*at));
}

}  // namespace corvane::native
