// All that joins the launcher to one node's process: a briefing, orders going down, evidence and taps coming up.
#pragma once

#include <atomic>
#include <variant>

#include "os/shared_memory.hpp"
#include "physics/orders.hpp"
#include "rig/briefing.hpp"
#include "rig/rig_clock.hpp"
#include "rig/ring.hpp"

namespace corvane::rig {

/// The first cue of each life. Until it comes, a process stands by.
struct Start {
  HostTime epoch;
  physics::PowerUp power_up;
};

struct Finish {};

using Cue = std::variant<Start, physics::Order, Finish>;

/// In the ring of taps, each is followed by its frame.
struct TappedFrame {
  TrueTime arrives;
  PortId port = 0;
};

/// What a process says about itself as a process, over all its lives.
struct Vitals {
  std::atomic<bool> standing_by;
  std::atomic<bool> real_time;       ///< the host granted its seat's priority
  std::atomic<bool> waiting;         ///< for its next turn, even if that is overdue, or for its neighbours
  std::atomic<int> process;          ///< its id, from when it takes its seat until its power goes
  std::atomic<TrueTime> due;         ///< of the turn that it has not finished
  std::atomic<TrueTime> ran;         ///< when it last began any work
  std::atomic<std::uint32_t> spare;  ///< a digest of the name on the box, if it is not the node's own. Else zero
  std::atomic<std::uint64_t> junk;
  std::atomic<std::uint64_t> unsent;
  std::atomic<std::uint64_t> turns;
  std::atomic<std::uint64_t> late_turns;   ///< that had not caught up 5 ms after they were due
  std::atomic<Duration> lenient;           ///< for how long, after late turns, its full queues have dropped nothing
  std::atomic<std::uint64_t> syncs_asked;  ///< of its evidence, by a WitnessedStore
  std::atomic<std::uint64_t> syncs_done;
};

/// It is shared memory that serves all of a node's lives, so what a process wrote before a SIGKILL is not lost.
class NodeChannel {
 public:
  static Result<NodeChannel> create(const Briefing& briefing, std::size_t evidence_bytes, std::size_t evidence_reserve,
                                    std::size_t tap_bytes, std::size_t name_bytes);
  static Result<NodeChannel> attach(Descriptor inherited);

  int descriptor() const { return memory_.descriptor(); }

  /// Each side calls this once before real time begins.
  void touch() const { memory_.touch(0, memory_.bytes().size() - head().reserve); }

  Result<Briefing> briefing() const;
  Vitals& vitals() const { return head().vitals; }
  Ring cues() const { return Ring(region(head().cues)); }
  Ring evidence() const { return Ring(region(head().evidence)); }
  Ring taps() const { return Ring(region(head().taps)); }
  Ring names() const { return Ring(region(head().names)); }  ///< a controller's: see stream_names.hpp

 private:
  struct Region {
    std::size_t offset;
    std::size_t size;
  };
  struct alignas(64) Head {
    std::uint64_t mark;
    Region cues, evidence, taps, names, briefing;
    std::size_t reserve;  ///< at the end of the evidence ring, which comes last. It is not touched beforehand
    Vitals vitals;
  };

  explicit NodeChannel(SharedMemory memory) : memory_(std::move(memory)) {}

  Head& head() const { return *reinterpret_cast<Head*>(memory_.bytes().data()); }
  MutableBytes region(Region where) const { return memory_.bytes().subspan(where.offset, where.size); }

  SharedMemory memory_;
};

}  // namespace corvane::rig
