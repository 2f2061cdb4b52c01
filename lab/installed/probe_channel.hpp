// The shared memory between the launcher and one node or switch. It serves all its boots, so a SIGKILL loses no record.
#pragma once

#include <sched.h>

#include <atomic>
#include <bitset>

#include "assembly/controller_services.hpp"
#include "evidence/packet_runs.hpp"
#include "installed/turn_times.hpp"
#include "native/node_log.hpp"
#include "os/scheduling.hpp"
#include "os/shared_memory.hpp"
#include "physics/orders.hpp"
#include "rig/ring.hpp"
#include "rig/threads.hpp"
#include "scenario/inventory.hpp"

namespace corvane::installed {

/// The same for every process of a run. It crosses as a rig::snapshot_of().
struct SharedRun {
  show::Show hardware;
  show::Inventory inventory;
  std::uint64_t seed = 0;
  TrueTime epoch;            ///< the machine_now() at which the run began, and show time was `hardware.start`
  bool is_modelled = false;  ///< crystals, stamps and references are the laboratory's, and not the machine's
  std::vector<LinkId> pcap;
};

/// `node` is the channel's own, or in a switch's channel a host whose cable ends there.
struct NodeOrder {
  NodeId node = 0;
  physics::Order order;
};

/// What a switch has done to a frame on its way up from the host `node`, or has sent down to it. The port is the
/// host's.
struct HostRecord {
  NodeId node = 0;
  std::variant<evidence::Harmed, evidence::Arriving> fact;
  TrueTime at{};  ///< of an arrival
};

/// Comes before the bytes of a frame that crossed the link of a switch's `port`, either way.
struct TappedFrame {
  TrueTime arrives;
  PortId port = 0;
};

/// Plain data, to lie in shared memory.
class CoreSet {
 public:
  CoreSet() = default;
  explicit CoreSet(std::span<const os::Core> cores) {
    for (const os::Core core : cores) bits_.set(static_cast<std::size_t>(core));
  }

  bool empty() const { return bits_.none(); }

  /// Keeps a thread to these cores: the calling one, unless another is named.
  void enter(int thread = 0) const {
    std::vector<os::Core> cores;
    for (os::Core core = 0; core < CPU_SETSIZE; ++core) {
      if (bits_[static_cast<std::size_t>(core)]) cores.push_back(core);
    }
    os::keep_to(cores, thread);
  }

  void enter_with_all_threads() const {
    for (const int thread : rig::threads_of(getpid())) enter(thread);
  }

 private:
  std::bitset<CPU_SETSIZE> bits_;
};

/// Every time in a channel is by machine_now().
class ProbeChannel {
 public:
  struct alignas(64) Header {
    // The launcher writes these before each boot.
    NodeId node = 0;
    int run = -1;      ///< the descriptor of shared memory with the SharedRun
    int network = -1;  ///< and of the node's network namespace, if it has one
    bool wants_samples = false;
    CoreSet background;  ///< for these five, see CorePlan
    CoreSet unpinned;
    CoreSet cores;
    CoreSet standby;
    os::Priority priority{};
    os::Priority standby_priority{};  ///< if it has cores of its own
    physics::PowerUp power_up;
    assembly::DiskFate store;  ///< of a controller
    std::atomic<int> process;  ///< and this after it

    std::atomic<bool> run_is_over;  ///< the process is to write its last readings, and exit with 0

    // A host's process writes these.
    std::atomic<TrueTime> turned;  ///< control's latest turn
    std::atomic<int> control;      ///< its thread, once that has its place
    std::atomic<bool> real_time;

    std::atomic<TrueTime> switch_worked;    ///< when the process of switches that has this channel first last ran
    std::atomic<std::uint64_t> went_round;  ///< a switch's queues, in all its lives. See fabric::Transmitter
  };

  static Result<ProbeChannel> create(std::size_t evidence_bytes) {
    return SharedMemory::create(kOrdersEnd + kLongRings * rig::Ring::footprint(evidence_bytes)).map(&wrap);
  }
  static Result<ProbeChannel> attach(Descriptor inherited) {
    return SharedMemory::map(std::move(inherited)).map(&wrap);
  }

  int descriptor() const { return memory_.descriptor(); }
  Header& header() const { return *reinterpret_cast<Header*>(memory_.bytes().data()); }

  /// Each message is a NodeOrder. Some may be waiting when the process starts.
  rig::Ring orders() const { return rig::Ring(memory_.bytes().first(kOrdersEnd).subspan(kRunsEnd)); }

  /// Of one thread. A process of switches has them in its first channel, as thread 0.
  TurnTimes& turn_times(std::size_t thread) const {
    return reinterpret_cast<TurnTimes*>(&memory_.bytes()[sizeof(Header)])[thread];
  }

  /// Empty unless the run is profiled.
  std::optional<TurnTimer> turn_timer(std::size_t thread) const {
    return turn_times(thread).epoch == TrueTime{} ? std::nullopt : std::optional(TurnTimer(turn_times(thread)));
  }

  /// One thread's records, through a rig::RecordWriter. A switch uses thread 0. The launcher writes here only while
  /// there is no process, and writes each Boot and End.
  rig::Ring evidence(std::size_t thread) const { return long_ring(thread); }

  /// What a lane has not yet written to evidence().
  evidence::PacketRuns& runs(std::size_t thread) const {
    return *reinterpret_cast<evidence::PacketRuns*>(&memory_.bytes()[kTimesEnd + thread * kRunsBytes]);
  }

  /// For the launcher, while there is no process: writes what the lanes have left, and that they have ended.
  void end_lanes() const {
    for (std::size_t thread = 1; thread < native::kMostThreads; ++thread) {
      evidence::RecordWriter writer(evidence(thread));
      runs(thread).finish({writer, &writer.ring()});
      writer.write(evidence::progress_mark(TrueTime::never()));
    }
  }

  /// From a switch. Each message is a HostRecord.
  rig::Ring host_records() const { return long_ring(native::kMostThreads); }

  /// From a switch. Each message is a TappedFrame and the frame.
  rig::Ring taps() const { return long_ring(native::kMostThreads + 1); }

  /// From a controller. Each message is from rig::pack_stream_names().
  rig::Ring names() const { return long_ring(native::kMostThreads + 2); }

 private:
  /// A ring takes memory only as far as it fills.
  static constexpr std::size_t kTimesEnd = 1 << 18;
  static_assert(sizeof(Header) + native::kMostThreads * sizeof(TurnTimes) <= kTimesEnd);
  static constexpr std::size_t kRunsBytes = 1 << 19;
  static_assert(sizeof(evidence::PacketRuns) <= kRunsBytes);
  static constexpr std::size_t kRunsEnd = kTimesEnd + native::kMostThreads * kRunsBytes;
  static constexpr std::size_t kOrdersEnd = kRunsEnd + (1 << 20);
  static constexpr std::size_t kLongRings = native::kMostThreads + 3;

  explicit ProbeChannel(SharedMemory memory) : memory_(std::move(memory)) {}
  static ProbeChannel wrap(SharedMemory&& memory) { return ProbeChannel(std::move(memory)); }

  rig::Ring long_ring(std::size_t position) const {
    const std::size_t bytes = (memory_.bytes().size() - kOrdersEnd) / kLongRings / 64 * 64;
    return rig::Ring(memory_.bytes().subspan(kOrdersEnd + position * bytes, bytes));
  }

  SharedMemory memory_;
};

}  // namespace corvane::installed
