// Kernel stamps for a plant that is too big for sockets: only the frames that are timed go as datagrams.
#pragma once

#include "rig/memory_cables.hpp"
#include "rig/socket_cables.hpp"

namespace corvane::rig {

/// The rest cross in rings, with their true times of arrival. No clock is set by those.
class SplitCables final : public Cables {
 public:
  SplitCables(const std::vector<RingPair>& rings, Wiring wiring, const HostClocks& clocks)
      : rings_(rings), sockets_(std::move(wiring), clocks) {}

  void send(PortId port, Bytes frame, TrueTime arrival) override { rings_.send(port, frame, arrival); }
  void send_by_ref(PortId port, Bytes outline, fabric::FrameRef ref, TrueTime arrival) override {
    rings_.send_by_ref(port, outline, ref, arrival);
  }
  std::optional<TrueTime> send_stamped(PortId port, Bytes frame) override { return sockets_.send_stamped(port, frame); }
  void flush(TrueTime next_turn) override { rings_.flush(next_turn); }

  bool receive(FrameSink& sink) override {
    const bool more = rings_.receive(sink);
    return sockets_.receive(sink) || more;
  }

  void foresee(Forecast& forecast, bool sends) const override { rings_.foresee(forecast, sends); }
  CableTotals take_totals() override { return sockets_.take_totals(); }

 private:
  MemoryCables rings_;
  SocketCables sockets_;
};

}  // namespace corvane::rig
