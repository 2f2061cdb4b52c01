#include "worlds/sim/virtual_plant.hpp"

#include <algorithm>

#include "physics/draws.hpp"
#include "show/budget.hpp"
#include "show/tree.hpp"
#include "worlds/assemble.hpp"
#include "worlds/sim/homes.hpp"

namespace corvane::worlds::sim {
namespace {

/// The longest that audio waits to leave its sender. Locked senders wake within a microsecond of each other, so they
/// share a window.
constexpr Duration kCaptureSlack = 2us;

/// What a frozen node's port holds, like a network card's ring, before it drops.
constexpr std::size_t kFrozenRingFrames = 1024;

constexpr std::size_t kNodesForEachThread = 80;
constexpr unsigned kMostThreads = 8;

unsigned threads_for(const show::Show& show, const RunOptions& options) {
  if (options.threads != 0) return options.threads;
  const auto useful = static_cast<unsigned>(show.streams.size() < 100 ? 1 : show.nodes.size() / kNodesForEachThread);
  return std::max(1u, std::min({useful, kMostThreads, usable_cores()}));
}

}  // namespace

VirtualPlant::VirtualPlant(const show::Show& show, const physics::Sources& sources, const RunOptions& options,
                           Recorder& recorder, StatusListener on_status)
    : show_(show),
      sources_(sources),
      options_(options),
      recorder_(recorder),
      on_status_(std::move(on_status)),
      workers_(threads_for(show, options), homes_of(show, threads_for(show, options))),
      packet_time_(show::packet_time(show)),
      needs_(show.nodes.size()),
      tiers_(tiers_of(show)) {
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    berths_.push_back(std::make_unique<Berth>(*this, node));
    if (show.nodes[node].role == show::Role::controller) controllers_.push_back(node);
    if (show.nodes[node].role != show::Role::network_switch) hosts_.push_back(node);
    berths_[node]->uplinks = show::uplink_of(show, node, show.nodes[node].network).has_value();
  }
  for (const show::Stream& stream : show.streams) {
    berths_[stream.sender]->sends_audio |= std::holds_alternative<media::AudioFormat>(stream.media.format);
  }
  if (controllers_.size() > 1) medium(controllers_.front()).shared = true;
}

// A chassis holds frames from other berths' pools.
VirtualPlant::~VirtualPlant() {
  for (const auto& berth : berths_) {
    berth->chassis.reset();
    berth->mounted.reset();
  }
}

// ---- The sweep

void VirtualPlant::step(TrueTime limit) {
  until_ = std::min(limit, window_end());
  const auto sends = [this](const Needs& needs) { return needs.transmission <= until_; };
  const auto has_work = [this](const Needs& needs) {
    return needs.mail.load(std::memory_order_relaxed) || std::min(needs.turn, needs.transmission) <= until_;
  };
  for_busy(hosts_, sends, [this](NodeId host) { send_from_host(host); });
  for (std::size_t depth = tiers_.size(); depth-- > 1;) {
    for_busy(tiers_[depth], has_work, [this](NodeId node) { forward_up(node); });
  }
  for (const auto& tier : tiers_) for_busy(tier, has_work, [this](NodeId node) { forward_down(node); });
  for_busy(hosts_, has_work, [this](NodeId host) { catch_up(host); });
  now_ = until_;
}

TrueTime VirtualPlant::window_end() const {
  std::int64_t work = TrueTime::never().ns;
  std::int64_t capture = work;
  for (const Needs& needs : needs_) {
    work = std::min(work, std::min(needs.turn.ns, needs.transmission.ns));
    capture = std::min(capture, needs.capture.ns);
  }
  return std::min(std::max(now_, TrueTime{work}) + options_.window, std::max(now_, TrueTime{capture}) + kCaptureSlack);
}

template <class Busy, class Job>
void VirtualPlant::for_busy(const std::vector<NodeId>& nodes, Busy busy, Job job) {
  busy_.clear();
  for (const NodeId node : nodes) {
    if (busy(needs_[node])) busy_.push_back(node);
  }
  if (workers_.threads() > 1 && busy_.size() > 1) return workers_.share_out(busy_, job);
  for (const NodeId node : busy_) job(node);
}

void VirtualPlant::send_from_host(NodeId host) {
  physics::PortBank& ports = berths_[host]->chassis->ports();
  ports.transmit(ports.all(), until_);
}

void VirtualPlant::forward_up(NodeId node) {
  physics::Chassis& chassis = *berths_[node]->chassis;
  chassis.ports().offer_from(now_, until_);
  chassis.deliver({1, chassis.ports().count()}, until_);
  chassis.ports().transmit({0, 1}, until_);
}

void VirtualPlant::forward_down(NodeId node) {
  Berth& berth = *berths_[node];
  physics::Chassis& chassis = *berth.chassis;
  chassis.ports().offer_from(now_, until_);
  chassis.deliver(chassis.ports().all(), until_);
  chassis.run();
  chassis.ports().transmit({berth.uplinks, chassis.ports().count()}, until_);
  note_needs(berth);
}

// Each of a host's turns is at its exact instant, so that deadlines are met or missed to the nanosecond.
void VirtualPlant::catch_up(NodeId host) {
  Berth& berth = *berths_[host];
  physics::Chassis& chassis = *berth.chassis;
  chassis.ports().offer_from(until_, until_);
  for (TrueTime turn; (turn = chassis.next_turn()) <= until_;) {
    chassis.deliver(chassis.ports().all(), std::max(turn, now_));
    chassis.run();
  }
  note_needs(berth);
}

void VirtualPlant::note_needs(const Berth& berth) {
  Needs& needs = needs_[berth.node];
  needs.mail.store(false, std::memory_order_relaxed);
  const bool awake = berth.chassis && !berth.frozen;
  needs.turn = awake ? berth.chassis->next_turn() : TrueTime::never();
  needs.transmission = awake ? berth.chassis->next_transmission() : TrueTime::never();
  needs.capture = awake && berth.sends_audio ? berth.chassis->next_capture(packet_time_) : TrueTime::never();
}

// ---- The conductor's orders, which come between windows

void VirtualPlant::power_on(NodeId node, const physics::PowerUp& power_up) {
  Berth& berth = *berths_[node];
  berth.mounted.emplace(medium(node), power_up.disk,
                        physics::draws(options_.seed, physics::Draw::disk, node, power_up.life),
                        [this] { return now_; });
  physics::Chassis& chassis =
      berth.chassis.emplace(show_, sources_, chassis_spec(show_, options_, node, power_up), berth, berth, berth.frames);
  chassis.ports().offer_from(now_, now_);
  routing::Desk* desk = nullptr;
  chassis.seat(options_.assemble(show_, node, chassis.platform(), chassis.ports(), &desk));
  if (desk) berth.door.emplace(show_, *desk, berth, [&chassis] { return chassis.now(); });
  note_needs(berth);
}

void VirtualPlant::power_off(NodeId node) {
  Berth& berth = *berths_[node];
  berth.chassis->settle(now_);
  berth.chassis.reset();
  berth.mounted.reset();
  set_frozen(node, false);
}

void VirtualPlant::set_frozen(NodeId node, bool frozen) {
  berths_[node]->frozen = frozen;
  note_needs(*berths_[node]);
}

void VirtualPlant::order(NodeId node, const physics::Order& order) {
  berths_[node]->chassis->obey(order, now_);
  note_needs(*berths_[node]);
}

bool VirtualPlant::at_desk(NodeId controller, const std::function<void(routing::Desk&)>& visit) {
  Berth& berth = *berths_[controller];
  if (!berth.chassis || berth.frozen) return false;
  physics::Chassis& chassis = *berth.chassis;
  chassis.ports().offer_from(now_, now_);
  chassis.deliver(chassis.ports().all(), now_);
  visit(*berth.door);
  chassis.run();
  note_needs(berth);
  return true;
}

physics::Medium& VirtualPlant::medium(NodeId node) {
  return berths_[show_.nodes[node].role == show::Role::controller ? controllers_.front() : node]->medium;
}

void VirtualPlant::finish() {
  for (const auto& berth : berths_) {
    if (berth->chassis) berth->chassis->finish(now_);
  }
}

// ---- A berth

VirtualPlant::Berth::Berth(VirtualPlant& owner, NodeId id)
    : plant(owner), node(id), witness(owner.recorder_.node(id)), frames(0, owner.workers_.threads() > 1) {
  for (const LinkId port : owner.show_.nodes[id].ports) {
    const show::Link& link = owner.show_.links[port];
    far_ends.push_back(link.upper.node == id ? link.lower : link.upper);
  }
}

void VirtualPlant::Berth::carry(PortId port, physics::Departure&& departure) {
  const show::LinkEnd end = far_ends[port];
  Berth& far = *plant.berths_[end.node];
  if (!far.chassis || (far.frozen && far.chassis->ports().waiting(end.port) >= kFrozenRingFrames)) return;
  far.chassis->ports().receive(end.port, std::move(departure.frame), departure.arrives);
  std::atomic<bool>& mail = plant.needs_[end.node].mail;
  if (!far.frozen && !mail.load(std::memory_order_relaxed)) mail.store(true, std::memory_order_relaxed);
}

void VirtualPlant::Berth::write(const evidence::Record& record) {
  if (const auto* status = std::get_if<timing::ClockStatus>(&record.fact)) plant.on_status_(node, *status);
  witness.write(record);
}

}  // namespace corvane::worlds::sim
