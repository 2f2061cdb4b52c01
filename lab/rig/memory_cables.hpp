// Cables made of rings in shared memory, which cost no system call. They reach no further than this machine.
#pragma once

#include <vector>

#include "os/shared_memory.hpp"
#include "rig/cables.hpp"
#include "rig/ring.hpp"

namespace corvane::rig {

/// A ring has room for the show file's routes, and a reserve for whatever else its link can carry. The reserve takes
/// memory only when it is used, and holds only `longest_backlog` of traffic, so a frozen reader cannot fill it.
struct RingSize {
  std::size_t usual = ~0u;  ///< unless it is given, the whole ring
  std::size_t reserve = 0;
  Duration longest_backlog{};
};

/// Where one port's two rings are. The launcher keeps them, so they outlive the node as a socket would.
struct RingPair {
  int out = -1;
  int in = -1;

  /// A switch must see a whole tick of all its ports together, to queue their frames in order of time. A host need not,
  /// and sips: that way it uses the same few buffers again while they are still in the cache.
  bool sips = false;

  RingSize out_size{};
  RingSize in_size{};
};

class MemoryCables final : public Cables {
 public:
  /// `ports` is by PortId.
  explicit MemoryCables(const std::vector<RingPair>& ports);

  void send(PortId port, Bytes frame, TrueTime arrival) override;
  void send_by_ref(PortId port, Bytes outline, fabric::FrameRef ref, TrueTime arrival) override {
    out_[port].write({arrival, ref}, outline);
  }
  std::optional<TrueTime> send_stamped(PortId, Bytes) override { return std::nullopt; }  // no kernel sees a ring
  void flush(TrueTime /*next_turn*/) override {}
  bool receive(FrameSink& sink) override;
  void foresee(Forecast& forecast, bool sends) const override;

  /// No stranger can reach a ring, and it counts its own losses.
  CableTotals take_totals() override { return {}; }

 private:
  /// Goes before each frame, or before its outline if there is a frame reference.
  struct Waybill {
    TrueTime arrival;
    fabric::FrameRef ref;
  };

  /// One direction of one cable. Where a backlog can be long, PTP has a lane of its own, as it has a queue of its own
  /// in a real card. A node that falls behind with its media then keeps its grandmaster.
  struct Lanes {
    Ring main;
    std::optional<Ring> timing;
    RingSize size;
    TrueTime reserve_until = TrueTime::never();  ///< set while the backlog is larger than usual

    void write(const Waybill& waybill, Bytes frame);
  };
  struct Inlet {
    Lanes lanes;
    std::size_t batch_bytes;
  };

  Lanes attach(int descriptor, RingSize size);

  std::vector<SharedMemory> memories_;
  std::vector<Lanes> out_;
  std::vector<Inlet> in_;
};

}  // namespace corvane::rig
