// What waited in a node's cables while it was off or frozen, and that a real port would not have kept.
#pragma once

#include "rig/cables.hpp"
#include "wire/classify.hpp"

namespace corvane::rig {

/// So long after its deadline, a packet is not even counted as late.
inline constexpr Duration kStaleMedia = 500ms;

/// A real port keeps only a few frames for a frozen node, and a socket keeps thousands.
class Sieve final : FrameSink {
 public:
  /// Media that is `stale` old is of no use.
  Sieve(FrameSink& node, TrueTime born, Duration stale) : node_(node), born_(born), stale_(stale) {}

  /// As Cables::receive(), but it reads on through what is of no use. If the node let its neighbours run after each
  /// batch of that, then on a busy core it would reach the live frames too late to play them.
  template <class Clock>
  bool receive(Cables& cables, const Clock& clock) {
    const TrueTime until = (now_ = clock.now()) + kLongestSkip;
    for (kept_ = 0;; now_ = clock.now()) {
      skipped_ = live_ = false;
      const bool more = cables.receive(*this);
      if (!more || !skipped_ || live_ || kept_ >= kMostKept || now_ >= until) return more;
    }
  }

 private:
  static constexpr Duration kLongestSkip = 2ms;

  /// Of the old frames that are not media, which the node's pool must hold.
  static constexpr std::size_t kMostKept = 64;

  void arrive(PortId port, Bytes frame, TrueTime arrival) override {
    if (keeps(frame, arrival)) node_.arrive(port, frame, arrival);
  }
  void arrive_by_ref(PortId port, Bytes outline, fabric::FrameRef ref, TrueTime arrival) override {
    if (keeps(outline, arrival)) node_.arrive_by_ref(port, outline, ref, arrival);
  }

  bool keeps(Bytes frame, TrueTime arrival) {
    // The socket outlives the node, so it may hold what came while there was no power.
    const bool old = now_ - arrival >= stale_;
    if (arrival < born_ || (old && wire::is_media(wire::classify(frame)))) {
      skipped_ = true;
      return false;
    }
    live_ |= !old;
    ++kept_;
    return true;
  }

  FrameSink& node_;
  TrueTime born_;
  Duration stale_;
  TrueTime now_;
  bool skipped_ = false;  ///< these two are of the last batch
  bool live_ = false;
  std::size_t kept_ = 0;
};

}  // namespace corvane::rig
