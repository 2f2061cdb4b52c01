// A device's PTP frames, kept until its own slot, so that a big plant's devices do not all answer a pulse at once.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/ids.hpp"
#include "fabric/frame.hpp"
#include "rig/timetable.hpp"

namespace corvane::rig {

/// Each frame keeps its time of arrival, so no stamp changes.
class TimingBatch {
 public:
  /// `slots` outlives it.
  explicit TimingBatch(const Timetable& slots) : slots_(slots) {}

  /// `receiver.receive(port, frame, arrival)` is given the frames in the order in which they were added.
  void add(PortId port, fabric::Frame frame, TrueTime arrival, auto& receiver) {
    if (held_.size() == kMostHeld) release(receiver);
    held_.push_back({port, std::move(frame), arrival});
  }

  void release_if_due(TrueTime now, auto& receiver) {
    if (now < next_slot_) return;
    next_slot_ = slots_.next_call(now, {});
    release(receiver);
  }

 private:
  static constexpr std::size_t kMostHeld = 16;

  struct Held {
    PortId port;
    fabric::Frame frame;
    TrueTime arrival;
  };

  void release(auto& receiver) {
    for (Held& each : held_) receiver.receive(each.port, std::move(each.frame), each.arrival);
    held_.clear();
  }

  const Timetable& slots_;
  TrueTime next_slot_;
  boost::container::static_vector<Held, kMostHeld> held_;
};

}  // namespace corvane::rig
