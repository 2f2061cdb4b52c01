#include "installed/probed_switch.hpp"

#include <sys/prctl.h>

#include <map>

#include "installed/arrival_log.hpp"
#include "installed/core_plan.hpp"
#include "os/build_name.hpp"
#include "physics/chassis.hpp"
#include "physics/draws.hpp"
#include "rig/record_ring.hpp"
#include "rig/snapshot.hpp"

namespace corvane::installed {
namespace {

/// The launcher's orders wake nobody.
constexpr Duration kOrdersInterval = 2ms;

/// A prime, so that a profile meets every port.
constexpr std::uint32_t kFramesForEachTimed = 61;

/// Shows the launcher that the process is running, also within the long turn that clears a backlog.
class Heartbeat {
 public:
  explicit Heartbeat(ProbeChannel::Header& header) : header_(header) {}

  void beat(TrueTime now) { header_.switch_worked.store(now, std::memory_order_relaxed); }

  void beat() { beat(native::machine_now()); }

 private:
  ProbeChannel::Header& header_;
};

/// What all the modelled parts of one switch share.
struct Context {
  const SharedRun& run;
  const physics::Sources& sources;
  const ProbeChannel& channel;
  switching::Enclosure& enclosure;
  Heartbeat& heartbeat;
  TurnTimer* timer;  ///< of the process, if the run is profiled

  const show::Link& link_at(PortId port) const { return run.hardware.links[link_id(port)]; }
  LinkId link_id(PortId port) const { return run.hardware.nodes[channel.header().node].ports[port]; }
  bool is_tapped(PortId port) const { return std::ranges::count(run.pcap, link_id(port)) > 0; }

  /// A look at every frame would cost the switches of a big plant the time that its rehearsal is there to measure.
  bool witnesses_arrivals() const { return run.hardware.nodes.size() <= kFewNodes; }
};

/// The world as a cable or a chassis sees it, but for where their frames go.
class SwitchSurroundings : public physics::Surroundings {
 public:
  explicit SwitchSurroundings(const Context& context) : context_(context), taps_(context.channel.taps()) {}

  platform::Disk& disk() final { return context_.enclosure.disk(); }
  platform::Disk* link_disk() final { return context_.enclosure.link_disk(); }
  control::KeyStore& keys() final { return context_.enclosure.keys(); }
  TrueTime fresh_time(TrueTime turn_began) final { return turn_began; }

 protected:
  void tap_at(PortId switch_port, TrueTime arrives, Bytes frame) {
    taps_.write(rig::bytes_of(TappedFrame{arrives, switch_port}), frame);
  }

  Context context_;

 private:
  rig::Ring taps_;
};

/// The half of a host's cable that leads up to the switch, and the witness of what goes down the other half. Its faults
/// and its records are the host's.
class HostCable final : SwitchSurroundings, evidence::Sink {
 public:
  HostCable(const Context& context, PortId port, fabric::Inbox& inbox)
      : SwitchSurroundings(context),
        host_(context.link_at(port).lower),
        port_(port),
        inbox_(inbox),
        records_(context.channel.host_records()),
        witness_(*this, {}),
        backplane_{context.run.hardware,       context.sources,     *this, witness_,
                   context.enclosure.frames(), physics::Stamps::phy},
        cable_(backplane_, host_, context.is_tapped(port)) {
    cable_.lead_to(inbox);
    if (context.run.hardware.nodes[host_.node].role != show::Role::device || !context.witnesses_arrivals()) return;
    arrivals_.emplace(backplane_);
    write({native::machine_now(), evidence::Arriving{host_.port, ArrivalLog::kEveryStream}});
  }

  void note_sent_down(std::span<const ports::TimedFrame> frames, TrueTime now) {
    if (!arrivals_) return;
    witness_.move_to(now);
    for (const ports::TimedFrame& each : frames) arrivals_->note(host_.port, each.bytes);
  }

  void note_silences(TrueTime now) {
    witness_.move_to(now);
    if (arrivals_) arrivals_->sweep();
  }

  NodeId host() const { return host_.node; }
  physics::Cable& cable() { return cable_; }

 private:
  void carry(PortId /*port*/, physics::Departure&& departure) override {
    inbox_.receive(std::move(departure.frame), departure.arrives);
  }
  void tap(PortId /*port*/, TrueTime arrives, Bytes frame) override { tap_at(port_, arrives, frame); }
  void write(const evidence::Record& record) override {
    const auto* flow = std::get_if<evidence::Arriving>(&record.fact);
    records_.write(rig::bytes_of(flow != nullptr ? HostRecord{host_.node, *flow, record.at}
                                                 : HostRecord{host_.node, std::get<evidence::Harmed>(record.fact)}));
  }

  show::LinkEnd host_;
  PortId port_;
  fabric::Inbox& inbox_;
  rig::Ring records_;
  recording::Witness witness_;
  physics::Backplane backplane_;
  physics::Cable cable_;
  std::optional<physics::Arrivals> arrivals_;
};

physics::ChassisSpec spec_for(const Context& context) {
  const ProbeChannel::Header& header = context.channel.header();
  physics::ChassisSpec spec{.node = header.node, .seed = context.run.seed, .power_up = header.power_up};
  // A chassis counts its calendar from true time zero.
  spec.power_up.calendar_error -= context.run.epoch - TrueTime{};
  spec.build = os::build_name();
  for (PortId port = 0; port < context.enclosure.plan().ports.size(); ++port) {
    if (context.is_tapped(port)) spec.pcap_ports.push_back(port);
  }
  return spec;
}

class ModelledHardware final : public switching::Hardware, SwitchSurroundings, evidence::Sink {
 public:
  ModelledHardware(const Context& context, TrueTime now)
      : SwitchSurroundings(context),
        orders_(context.channel.orders()),
        records_(context.channel.evidence(0)),
        is_plugged_in_(context.enclosure.plan().ports.size()),
        chassis_(context.run.hardware, context.sources, spec_for(context), *this, *this, context.enclosure.frames()) {
    chassis_.move_to(now);
  }

  const platform::Platform& platform() const override { return chassis_.platform(); }
  fabric::PortBank& ports() override { return chassis_.ports(); }
  fabric::Line& input_line(PortId port) override {
    return host_cables_.try_emplace(port, context_, port, ports().inbox(port)).first->second.cable();
  }

  void begin_turn(TrueTime now) override {
    chassis_.move_to(now);
    if (now >= count_due_) take_stock();
    orders_.read([this](Bytes message) { obey(rig::take_value<NodeOrder>(message)); });
  }

  void seat(std::unique_ptr<platform::Node> node) override { chassis_.seat(std::move(node)); }
  void deliver(fabric::PortRange from, TrueTime now) override {
    chassis_.deliver(from, now);
    if (from.first == 0) context_.heartbeat.beat();
  }
  void note_reading() override { context_.heartbeat.beat(); }
  void note_streams_sent(PortId port, std::span<const ports::TimedFrame> frames) override {
    if (context_.witnesses_arrivals() && host_cables_.contains(port))
      host_cables_.at(port).note_sent_down(frames, chassis_.now());
    for (; next_timed_ < frames.size(); next_timed_ += kFramesForEachTimed) {
      const TrueTime now = native::machine_now();
      context_.heartbeat.beat(now);
      if (context_.timer != nullptr) context_.timer->note_packet(now - frames[next_timed_].at);
    }
    next_timed_ -= frames.size();
  }
  void run() override { chassis_.run(); }
  TrueTime next_run() const override { return std::min(chassis_.next_run(), chassis_.now() + kOrdersInterval); }
  void finish(TrueTime now) override {
    chassis_.settle(now);
    take_stock();
  }

 private:
  void take_stock() {
    for (auto& [port, each] : host_cables_) each.note_silences(chassis_.now());
    std::uint64_t frames = 0;
    for (PortId port = 0; port < ports().count(); ++port) frames += ports().went_round(port);
    context_.channel.header().went_round += frames - std::exchange(went_round_, frames);
    count_due_ = chassis_.now() + 1s;
  }

  void obey(const NodeOrder& given) {
    if (given.node != context_.channel.header().node) return obey_for_host(given);
    const auto* carrier = std::get_if<physics::SetCarrier>(&given.order);
    if (carrier == nullptr) return chassis_.obey(given.order, chassis_.now());
    is_plugged_in_[carrier->port] = carrier->up;
    context_.enclosure.set_enabled(carrier->port, carrier->up);
  }

  void obey_for_host(const NodeOrder& given) {
    for (auto& [port, each] : host_cables_) {
      if (each.host() != given.node) continue;
      if (const auto* ended = std::get_if<physics::EndFault>(&given.order)) each.cable().end_fault(ended->id);
      const auto* fault = std::get_if<physics::BeginLinkFault>(&given.order);
      if (fault == nullptr || fault->port != context_.link_at(port).lower.port) continue;
      const Random random = physics::draws(context_.run.seed, physics::Draw::link_fault, given.node).fork(fault->id);
      each.cable().begin_fault(*fault, random, chassis_.now());
    }
  }

  void carry(PortId port, physics::Departure&& departure) override {
    context_.enclosure.carry(port, std::move(departure.frame), departure.arrives, departure.tag);
  }
  void tap(PortId port, TrueTime arrives, Bytes frame) override { tap_at(port, arrives, frame); }

  // The launcher knows when the power came, and writes that itself.
  void write(const evidence::Record& record) override {
    if (!std::holds_alternative<evidence::Boot>(record.fact) && !is_lost_by_no_event(record)) records_.write(record);
  }

  /// The checker takes a drop for the work of a fault, but here the far end can also take its carrier away by itself.
  bool is_lost_by_no_event(const evidence::Record& record) {
    const auto* harmed = std::get_if<evidence::Harmed>(&record.fact);
    return harmed != nullptr && harmed->harm == evidence::Harm::dropped && is_plugged_in_[harmed->port] &&
           !ports().counters(harmed->port).carrier;
  }

  rig::Ring orders_;
  rig::RecordWriter records_;
  std::vector<bool> is_plugged_in_;  ///< by port, as the conductor has ordered
  physics::Chassis chassis_;
  std::map<PortId, HostCable> host_cables_;
  std::uint64_t went_round_ = 0;
  std::size_t next_timed_ = 0;  ///< counted from the next frame that is sent
  TrueTime count_due_;
};

}  // namespace

Result<SwitchProbes> SwitchProbes::attach(std::span<const int> descriptors) {
  SwitchProbes probes;
  for (const int descriptor : descriptors) {
    Result<ProbeChannel> channel = ProbeChannel::attach(Descriptor(descriptor));
    if (!channel) return tl::unexpected(channel.error());
    probes.channels_.push_back(std::move(*channel));
  }
  return SharedMemory::map(Descriptor(probes.channels_.front().header().run))
      .and_then([](const SharedMemory& memory) { return rig::restore<SharedRun>(memory.bytes()); })
      .map([&](SharedRun&& run) {
        probes.run_ = std::move(run);
        // A cable names the packets that it harms, and never looks at their sound.
        for (show::Stream& stream : probes.run_.hardware.streams) stream.wav.clear();
        return std::move(probes);
      });
}

const ProbeChannel* SwitchProbes::channel_of(NodeId node) const {
  const auto found = std::ranges::find(channels_, node, [](const ProbeChannel& it) { return it.header().node; });
  return found == channels_.end() ? nullptr : &*found;
}

Result<switching::MakeHardware> SwitchProbes::model(std::span<switching::SwitchPlan> plans, TurnTimer* timer) const {
  Result<physics::Sources> loaded = physics::Sources::load(run_.hardware, plans.front().keys.plant_id);
  if (!loaded) return tl::unexpected(loaded.error());
  for (switching::SwitchPlan& plan : plans) {
    if (channel_of(plan.node) == nullptr) return fail("{} has no --probe", plan.name);
    // A rehearsal opens none of the machine's interfaces.
    for (PortId port = 0; port < plan.ports.size(); ++port) {
      if (plan.config.ports[port] == fabric::PortKind::guest) plan.ports[port].link = {};
    }
  }
  const auto sources = std::make_shared<const physics::Sources>(std::move(*loaded));
  const auto heartbeat = std::make_shared<Heartbeat>(channels_.front().header());
  return [this, sources, heartbeat, timer](switching::Enclosure& enclosure, TrueTime now) {
    const Context context{run_, *sources, *channel_of(enclosure.plan().node), enclosure, *heartbeat, timer};
    return std::make_unique<ModelledHardware>(context, now);
  };
}

Result<> SwitchProbes::run(std::vector<switching::SwitchPlan> plans, switching::Options options,
                           const std::function<bool()>& stop) const {
  prctl(PR_SET_NAME, "corvane");
  std::optional<TurnTimer> timer = channels_.front().turn_timer(0);
  const Result<switching::MakeHardware> make_hardware = model(plans, timer ? &*timer : nullptr);
  if (!make_hardware) return tl::unexpected(make_hardware.error());
  options.make_hardware = *make_hardware;
  ProbeChannel::Header& header = channels_.front().header();
  Heartbeat heartbeat(header);
  const Duration tick = options.tick.value_or(plans.front().tick(plans.front().config.forwarding));
  return switching::run_switches(std::move(plans), options, [&, has_place = false]() mutable {
    // It has booted below the nodes that are playing.
    if (!std::exchange(has_place, true) && header.priority != os::Priority::ordinary) {
      header.real_time = os::set_priority(header.priority);
      header.unpinned.enter_with_all_threads();
      header.cores.enter();
      os::sleep_lightly();
    }
    const TrueTime now = native::machine_now();
    heartbeat.beat(now);
    if (timer) timer->begin_turn(timer->last_began() + tick, now);
    return header.run_is_over || stop();
  });
}

}  // namespace corvane::installed
