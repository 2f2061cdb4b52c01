#include "sim/virtual_plant.hpp"

#include <algorithm>
#include <numeric>

#include "assembly/assemble.hpp"
#include "physics/draws.hpp"
#include "physics/feed_tones.hpp"
#include "show/budget.hpp"
#include "show/latency.hpp"
#include "show/tree.hpp"
#include "sim/feed_sender.hpp"
#include "sim/foreign_disks.hpp"
#include "sim/homes.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::worlds::sim {
namespace {

/// The longest that audio waits to leave its sender. Locked senders wake within a microsecond of each other, so they
/// share a window.
constexpr Duration kCaptureSlack = 2us;

/// What a frozen node's port holds, like a network card's ring, before it drops.
constexpr std::size_t kFrozenRingFrames = 1024;

constexpr std::size_t kNodesForEachThread = 40;
constexpr unsigned kMostThreads = 16;

/// Even on a busy machine. More would spend their time waiting for the one that has lost its processor.
constexpr unsigned kFewestThreads = 4;

unsigned threads_for(const show::Show& show, const RunOptions& options) {
  if (options.threads != 0) return options.threads;
  const auto useful = static_cast<unsigned>(show.streams.size() < 100 ? 1 : show.nodes.size() / kNodesForEachThread);
  return std::max(1u, std::min({useful, kMostThreads, usable_cores(), std::max(kFewestThreads, idle_cores())}));
}

/// Short packets wait for the longest, which saves windows. The show's latency holds that, but a device's own may not.
Duration sending_interval(const show::Show& show, const show::Inventory& inventory) {
  const auto has_own = [](const show::Show& it) { return show::own_latencies(it).longest > 0ns; };
  if (!has_own(show) && std::ranges::none_of(inventory.files, has_own, &show::Inventory::File::show))
    return show::packet_time(show);
  std::int64_t samples = media::samples_in(1ms);
  for (const show::Stream& stream : show.streams) {
    if (const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format))
      samples = std::gcd(samples, audio->samples_per_packet);
  }
  return media::time_of({samples}) - ShowTime{};
}

}  // namespace

VirtualPlant::VirtualPlant(const show::Show& show, const show::Inventory& inventory, const physics::Sources& sources,
                           const RunOptions& options, Recorder& recorder, StatusListener on_status)
    : show_(show),
      inventory_(inventory),
      sources_(sources),
      options_(options),
      recorder_(recorder),
      on_status_(std::move(on_status)),
      workers_(threads_for(show, options)),
      packet_time_(sending_interval(show, inventory)),
      needs_(show.nodes.size()),
      shares_(workers_.threads()) {
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    slots_.push_back(std::make_unique<NodeSlot>(*this, node));
    if (show.nodes[node].role == show::Role::controller) controllers_.push_back(node);
    slots_[node]->uplinks = show::uplink_of(show, node, show.nodes[node].network).has_value();
  }
  for (const show::Stream& stream : show.streams) {
    slots_[stream.sender]->sends_audio |= std::holds_alternative<media::AudioFormat>(stream.media.format);
  }
  if (controllers_.size() > 1 && !options.has_separate_stores) medium(controllers_.front()).shared = true;
  share_out();
}

void VirtualPlant::share_out() {
  const std::vector<unsigned> homes = homes_of(show_, workers_.threads());
  const std::vector<std::vector<NodeId>> tiers = tiers_of(show_);
  depth_ = tiers.size();
  for (Share& share : shares_) share.tiers.resize(depth_);
  for (std::size_t depth = 0; depth < depth_; ++depth) {
    for (const NodeId node : tiers[depth]) shares_[homes[node]].tiers[depth].push_back(node);
  }
  for (NodeId node = 0; node < homes.size(); ++node) {
    shares_[homes[node]].nodes.push_back(node);
    if (show_.nodes[node].role != show::Role::network_switch) shares_[homes[node]].hosts.push_back(node);
  }
}

// A chassis holds frames from other nodes' pools.
VirtualPlant::~VirtualPlant() {
  for (const auto& slot : slots_) {
    slot->chassis.reset();
    slot->mounted.reset();
  }
}

// ---- The sweep

void VirtualPlant::step(TrueTime limit) {
  if (std::exchange(ordered_, false)) {
    for (Share& share : shares_) look_ahead(share);
  }
  until_ = std::min(limit, window_end());
  for_each_share([&](Share& share) {
    for (const NodeId host : share.hosts) {
      if (needs_[host].transmission <= until_) send_from_host(host);
    }
  });
  for (std::size_t depth = depth_; depth-- > 1;) {
    for_each_share([&](Share& share) { for_busy(share.tiers[depth], [this](NodeId node) { forward_up(node); }); });
  }
  for (std::size_t depth = 0; depth < depth_; ++depth) {
    for_each_share([&](Share& share) { for_busy(share.tiers[depth], [this](NodeId node) { forward_down(node); }); });
  }
  for_each_share([&](Share& share) {
    for_busy(share.hosts, [this](NodeId host) { catch_up(host); });
    look_ahead(share);
  });
  now_ = until_;
}

template <class Job>
void VirtualPlant::for_each_share(Job job) {
  if (shares_.size() == 1) return job(shares_[0]);
  workers_.run([&](unsigned thread) {
    fabric::LateCounts counts;
    job(shares_[thread]);
  });
}

template <class Job>
void VirtualPlant::for_busy(const std::vector<NodeId>& nodes, Job job) {
  for (const NodeId node : nodes) {
    const Needs& needs = needs_[node];
    if (needs.mail.load(std::memory_order_relaxed) || std::min(needs.turn, needs.transmission) <= until_) job(node);
  }
}

void VirtualPlant::look_ahead(Share& share) const {
  std::int64_t work = TrueTime::never().ns;
  std::int64_t capture = work;
  for (const NodeId node : share.nodes) {
    const Needs& needs = needs_[node];
    work = std::min(work, std::min(needs.turn.ns, needs.transmission.ns));
    capture = std::min(capture, needs.capture.ns);
  }
  share.work = {work};
  share.capture = {capture};
}

TrueTime VirtualPlant::window_end() const {
  TrueTime end = TrueTime::never();
  for (const Share& share : shares_) {
    end = std::min({end, std::max(now_, share.work) + options_.window, std::max(now_, share.capture) + kCaptureSlack});
  }
  return end;
}

void VirtualPlant::send_from_host(NodeId host) {
  fabric::PortBank& ports = slots_[host]->chassis->ports();
  ports.transmit(ports.all(), until_);
}

void VirtualPlant::forward_up(NodeId node) {
  physics::Chassis& chassis = *slots_[node]->chassis;
  chassis.ports().offer_from(now_, until_);
  chassis.deliver({1, chassis.ports().count()}, until_);
  chassis.ports().transmit({0, 1}, until_);
}

void VirtualPlant::forward_down(NodeId node) {
  NodeSlot& slot = *slots_[node];
  physics::Chassis& chassis = *slot.chassis;
  chassis.ports().offer_from(now_, until_);
  chassis.deliver(chassis.ports().all(), until_);
  chassis.run();
  chassis.ports().transmit({slot.uplinks, chassis.ports().count()}, until_);
  note_needs(slot);
}

// Each of a host's turns is at its exact instant, so that deadlines are met or missed to the nanosecond.
void VirtualPlant::catch_up(NodeId host) {
  NodeSlot& slot = *slots_[host];
  physics::Chassis& chassis = *slot.chassis;
  chassis.ports().offer_from(until_, until_);
  if (shares_.size() > 1) chassis.ports().prefetch();
  for (TrueTime turn; (turn = chassis.next_turn()) <= until_;) {
    chassis.deliver(chassis.ports().all(), std::max(turn, now_));
    chassis.run();
  }
  note_needs(slot);
}

void VirtualPlant::note_needs(const NodeSlot& slot) {
  Needs& needs = needs_[slot.node];
  needs.mail.store(false, std::memory_order_relaxed);
  const bool awake = slot.chassis && !slot.frozen;
  needs.turn = awake ? slot.chassis->next_turn() : TrueTime::never();
  needs.transmission = awake ? slot.chassis->next_transmission() : TrueTime::never();
  needs.capture = awake && slot.sends_audio ? slot.chassis->next_capture(packet_time_) : TrueTime::never();
}

// ---- The conductor's orders, which come between windows

void VirtualPlant::power_on(NodeId node, const physics::PowerUp& power_up) {
  NodeSlot& slot = *slots_[node];
  if (power_up.disk == show::DiskState::foreign) {
    if (foreign_disks_.empty()) foreign_disks_ = disks_of_another_show(show_, options_.seed);
    medium(node).log = foreign_disks_[node];
  }
  slot.mounted.emplace(medium(node), power_up.disk,
                       physics::draws(options_.seed, physics::Draw::disk, node, power_up.life),
                       [this] { return now_; });
  slot.link_mounted.emplace(slot.link_medium, power_up.disk,
                            physics::draws(options_.seed, physics::Draw::link_disk, node, power_up.life),
                            [this] { return now_; });
  const assembly::Boot boot = boot_of(show_, inventory_, node, power_up);
  slot.box = boot.name;
  const control::Keyring given = keys_given_to(boot, options_.keys);
  if (!slot.key_store || given.box.empty() || power_up.disk != show::DiskState::kept) slot.key_store.emplace(given);
  physics::Chassis& chassis =
      slot.chassis.emplace(show_, sources_, chassis_spec(show_, options_, node, power_up), slot, slot, slot.frames);
  chassis.ports().offer_from(now_, now_);
  if (show_.nodes[node].role == show::Role::device) chassis.witness_arrivals();
  control::ControllerApi* desk = nullptr;
  const auto comes_in_here = [&](const show::Stream& stream) { return physics::socket_of_feed(show_, stream) == node; };
  if (std::ranges::any_of(show_.streams, comes_in_here) ||
      (options_.has_second_sender && show_.nodes[node].role == show::Role::wall_socket)) {
    chassis.seat(std::make_unique<FeedSender>(show_, node, chassis.platform(), chassis.ports()));
    return plug_in(slot);
  }
  chassis.seat(boot.file == &show_ ? options_.assemble(show_, node, chassis.platform(), chassis.ports(), &desk)
                                   : boot_node(show_, node, wired_to(chassis.converters(), boot, inventory_),
                                               chassis.platform(), chassis.ports(), &desk));
  if (desk) slot.recording_api.emplace(show_, inventory_, *desk, slot, [&chassis] { return chassis.now(); });
  plug_in(slot);
}

void VirtualPlant::power_off(NodeId node) {
  NodeSlot& slot = *slots_[node];
  slot.chassis->settle(now_);
  slot.chassis.reset();
  slot.mounted.reset();
  slot.link_mounted.reset();
  set_frozen(node, false);
}

void VirtualPlant::set_frozen(NodeId node, bool frozen) {
  slots_[node]->frozen = frozen;
  plug_in(*slots_[node]);
}

void VirtualPlant::plug_in(NodeSlot& slot) {
  for (PortId port = 0; port < slot.leads.size(); ++port) {
    const show::LinkEnd end = slot.leads[port].far_end;
    Lead& lead = slots_[end.node]->leads[end.port];
    lead.inbox = slot.chassis ? &slot.chassis->ports().inbox(port) : nullptr;
    lead.mail = slot.frozen ? nullptr : &needs_[slot.node].mail;
  }
  note_orders(slot);
}

void VirtualPlant::note_orders(const NodeSlot& slot) {
  note_needs(slot);
  ordered_ = true;
}

void VirtualPlant::order(NodeId node, const physics::Order& order) {
  slots_[node]->chassis->obey(order, now_);
  note_orders(*slots_[node]);
}

bool VirtualPlant::at_desk(NodeId controller, const std::function<void(control::ControllerApi&)>& visit) {
  NodeSlot& slot = *slots_[controller];
  if (!slot.chassis || slot.frozen) return false;
  physics::Chassis& chassis = *slot.chassis;
  chassis.ports().offer_from(now_, now_);
  chassis.deliver(chassis.ports().all(), now_);
  visit(*slot.recording_api);
  chassis.run();
  note_orders(slot);
  return true;
}

physics::Medium& VirtualPlant::medium(NodeId node) {
  const bool is_shared = show_.nodes[node].role == show::Role::controller && !options_.has_separate_stores;
  return slots_[is_shared ? controllers_.front() : node]->medium;
}

void VirtualPlant::finish() {
  for (const auto& slot : slots_) {
    if (slot->chassis) slot->chassis->finish(now_);
  }
}

// ---- A node's slot

VirtualPlant::NodeSlot::NodeSlot(VirtualPlant& owner, NodeId id)
    : plant(owner), node(id), witness(owner.recorder_.node(id)), frames(0, owner.workers_.threads() > 1) {
  for (const LinkId port : owner.show_.nodes[id].ports) {
    const show::Link& link = owner.show_.links[port];
    leads.push_back({.far_end = link.upper.node == id ? link.lower : link.upper});
  }
}

void VirtualPlant::NodeSlot::carry(PortId port, physics::Departure&& departure) {
  const Lead& lead = leads[port];
  if (!lead.inbox || (!lead.mail && lead.inbox->waiting().size() >= kFrozenRingFrames)) return;
  lead.inbox->receive(std::move(departure.frame), departure.arrives);
  if (lead.mail && !lead.mail->load(std::memory_order_relaxed)) lead.mail->store(true, std::memory_order_relaxed);
}

void VirtualPlant::NodeSlot::write(const evidence::Record& record) {
  if (const auto* status = std::get_if<timing::ClockStatus>(&record.fact)) plant.on_status_(node, *status);
  witness.write(record);
}

}  // namespace corvane::worlds::sim
