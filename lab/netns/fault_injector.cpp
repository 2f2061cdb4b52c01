#include "netns/fault_injector.hpp"

#include <linux/if_ether.h>
#include <poll.h>

#include <map>
#include <mutex>
#include <thread>

#include "fabric/transmitter.hpp"
#include "netns/frame_socket.hpp"
#include "os/scheduling.hpp"
#include "physics/cable.hpp"

namespace corvane::netns {
namespace {

/// Sending a frame runs every bridge and receiver beyond it on the sender's core, so one thread cannot carry all the
/// club's uplinks. An odd number, so that links with a fault one way only are spread too.
constexpr unsigned kWorkers = 5;

/// For each worker: nearly half a second of the club's busiest uplink.
constexpr std::size_t kRingFrames = 8192;
constexpr std::size_t kArpFrames = 64;

constexpr std::size_t kBatch = 256;
constexpr Duration kLongestWait = 10ms;

/// A frame that arrives wakes its worker at once. Those that a fault holds may leave this much later than they are due.
constexpr Duration kShortestWait = 200us;

/// What the ports of one worker share.
struct Shared {
  const show::Show& show;
  const physics::Sources& sources;
  const BridgedNetwork& network;
  RunClock clock;
  FrameSocket ip;
  FrameSocket arp;
  fabric::FramePool frames{0};
  std::vector<FaultInjector::Harm> harms{};
};

/// The sending side of one port that has met a fault.
class FaultyPort final : physics::Surroundings, evidence::Sink {
 public:
  FaultyPort(Shared& shared, show::LinkEnd end)
      : shared_(shared),
        end_(end),
        witness_(*this, shared.clock.now()),
        backplane_{shared.show, shared.sources, *this, witness_, shared.frames, physics::Stamps::kernel},
        cable_(backplane_, end, false),
        transmitter_(end.port, fabric::spec_of(shared.show, end), cable_, shared.frames, no_stamps_) {
    transmitter_.set_carrier(true);
  }
  ~FaultyPort() override { transmitter_.abandon_queue(); }

  void begin(const physics::BeginLinkFault& fault, Random random) {
    cable_.begin_fault(fault, random, shared_.clock.now());
    faults_[fault.id] = fault.traffic;
  }
  void end(evidence::FaultId fault) {
    cable_.end_fault(fault);
    faults_.erase(fault);
  }

  /// The way through a worker adds tens of microseconds, so Syncs and Delay_Reqs take it only if they must.
  Diverted to_divert() const {
    if (faults_.empty()) return Diverted::none;
    const auto covers_timing = [](const auto& fault) { return fault.second.has(wire::Traffic::timing); };
    return std::ranges::any_of(faults_, covers_timing) ? Diverted::all : Diverted::all_but_ptp_events;
  }

  void take(Bytes frame, TrueTime at) { transmitter_.offer(shared_.frames.copy(frame), at, 0); }

  /// Returns when there will next be work to do.
  TrueTime transmit(TrueTime now) {
    witness_.move_to(now);
    return transmitter_.transmit(now);
  }

 private:
  void carry(PortId /*port*/, physics::Departure&& departure) override {
    shared_.ip.send(shared_.network.jack_of(shared_.network.far_end(end_)), departure.frame.bytes());
  }
  void write(const evidence::Record& record) override { shared_.harms.push_back({end_.node, record}); }

  // A transmitter asks for none of these.
  platform::Disk& disk() override { std::abort(); }
  control::KeyStore& keys() override { std::abort(); }
  TrueTime fresh_time(TrueTime turn_began) override { return turn_began; }
  void tap(PortId /*port*/, TrueTime /*arrives*/, Bytes /*frame*/) override {}

  Shared& shared_;
  show::LinkEnd end_;
  recording::Witness witness_;
  physics::Backplane backplane_;
  fabric::TimedQueue<fabric::DepartureStamp> no_stamps_;
  physics::Cable cable_;
  fabric::Transmitter transmitter_;
  std::map<evidence::FaultId, show::TrafficSet> faults_;
};

}  // namespace

/// A thread, and the ports whose frames it gets. Any other thread must hold the mutex.
class FaultInjector::Worker {
 public:
  explicit Worker(Shared&& given) : shared(std::move(given)), thread_([this](const auto& stop) { run(stop); }) {}

  std::mutex mutex;
  Shared shared;
  std::map<int, FaultyPort> ports;  ///< by jack

 private:
  void run(const std::stop_token& stop) {
    shared.frames.set_marks(shared.show.marks());
    os::wake_promptly();
    while (!stop.stop_requested()) {
      const TrueTime due = take_turn();
      const TrueTime now = shared.clock.now();
      const timespec timeout{0, (std::clamp(due, now + kShortestWait, now + kLongestWait) - now).count()};
      pollfd sockets[] = {{.fd = shared.ip.number(), .events = POLLIN}, {.fd = shared.arp.number(), .events = POLLIN}};
      ppoll(sockets, std::size(sockets), &timeout, nullptr);
    }
  }

  TrueTime take_turn() {
    const std::scoped_lock lock(mutex);
    const auto take = [this](const FrameSocket::Arrival& arrival) {
      const auto port = ports.find(arrival.interface);
      if (port == ports.end() || arrival.frame.size() > wire::kMaxFrameSize) return;
      port->second.take(arrival.frame, shared.clock.from_machine(arrival.at));
    };
    shared.ip.read(kBatch, take);
    shared.arp.read(kBatch, take);
    const TrueTime now = shared.clock.now();
    TrueTime due = TrueTime::never();
    for (auto& [jack, port] : ports) due = std::min(due, port.transmit(now));
    return due;
  }

  std::jthread thread_;
};

Result<std::unique_ptr<FaultInjector>> FaultInjector::start(const show::Show& show, const physics::Sources& sources,
                                                            BridgedNetwork& network, RunClock clock) {
  std::unique_ptr<FaultInjector> injector(new FaultInjector(show, network));
  const Result<> opened = network.cables().enter([&]() -> Result<> {
    for (unsigned index = 0; index < kWorkers; ++index) {
      Result<FrameSocket> ip = FrameSocket::open(ETH_P_IP, {index, kWorkers}, kRingFrames);
      if (!ip) return tl::unexpected(ip.error());
      Result<FrameSocket> arp = FrameSocket::open(ETH_P_ARP, {index, kWorkers}, kArpFrames);
      if (!arp) return tl::unexpected(arp.error());
      injector->workers_.push_back(
          std::make_unique<Worker>(Shared{show, sources, network, clock, std::move(*ip), std::move(*arp)}));
    }
    return {};
  });
  return opened.map([&] { return std::move(injector); });
}

FaultInjector::FaultInjector(const show::Show& show, BridgedNetwork& network) : show_(show), network_(network) {}
FaultInjector::~FaultInjector() = default;

FaultInjector::Worker& FaultInjector::worker_for(show::LinkEnd port) const {
  return *workers_[static_cast<unsigned>(network_.jack_of(port)) % kWorkers];
}

void FaultInjector::begin(NodeId node, const physics::BeginLinkFault& fault, Random random) {
  const show::LinkEnd end{node, fault.port};
  Worker& worker = worker_for(end);
  const std::scoped_lock lock(worker.mutex);
  FaultyPort& port = worker.ports.try_emplace(network_.jack_of(end), worker.shared, end).first->second;
  port.begin(fault, random);
  network_.divert(end, port.to_divert());
}

void FaultInjector::end(NodeId node, evidence::FaultId fault) {
  for (show::LinkEnd end{node, 0}; end.port < show_.nodes[node].ports.size(); ++end.port) {
    Worker& worker = worker_for(end);
    const std::scoped_lock lock(worker.mutex);
    const auto port = worker.ports.find(network_.jack_of(end));
    if (port == worker.ports.end()) continue;
    port->second.end(fault);
    network_.divert(end, port->second.to_divert());
  }
}

void FaultInjector::forget(NodeId node) {
  for (show::LinkEnd end{node, 0}; end.port < show_.nodes[node].ports.size(); ++end.port) {
    Worker& worker = worker_for(end);
    const std::scoped_lock lock(worker.mutex);
    worker.ports.erase(network_.jack_of(end));
    network_.divert(end, Diverted::none);
  }
}

std::vector<FaultInjector::Harm> FaultInjector::take_harms() {
  std::vector<Harm> all;
  for (const std::unique_ptr<Worker>& worker : workers_) {
    const std::scoped_lock lock(worker->mutex);
    std::ranges::copy(std::exchange(worker->shared.harms, {}), std::back_inserter(all));
  }
  return all;
}

std::uint64_t FaultInjector::take_losses() const {
  std::uint64_t frames = 0;
  for (const auto& worker : workers_) frames += worker->shared.ip.take_losses() + worker->shared.arp.take_losses();
  return frames;
}

}  // namespace corvane::netns
