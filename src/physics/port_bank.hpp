// All the network ports of one chassis: frames in with their stamps, frames out through the queues, and the counters.
#pragma once

#include <vector>

#include "physics/discard_counter.hpp"
#include "physics/kernel_noise.hpp"
#include "physics/oscillator.hpp"
#include "physics/transmitter.hpp"
#include "platform/ports.hpp"

namespace corvane::physics {

/// The ports from `first` up to, and without, `end`.
struct PortRange {
  PortId first = 0;
  PortId end = 0;
};

class PortBank final : public platform::Ports, public DiscardCounter {
 public:
  PortBank(const Backplane& backplane, NodeId node, std::span<const PortId> tapped, Oscillator& oscillator,
           Random stamp_noise);

  /// Makes room now, on every port, for bursts of this many frames.
  void reserve(std::size_t frames);

  PortId count() const override { return static_cast<PortId>(inputs_.size()); }
  void send(PortId port, Bytes frame, platform::StampTag tag) override;
  PortRange all() const { return {0, count()}; }

  /// Different ports may receive on different threads at once. Returns when the frame will be wholly in.
  TrueTime receive(PortId port, Frame&& frame, TrueTime arrives) {
    Input& input = inputs_[port];
    const TrueTime due = arrives + Duration{wire::stored_size(frame.size()) * input.picoseconds_per_byte / 1000};
    input.inbox.push({due, arrives, std::move(frame)});
    if (due < next_in_[port]) next_in_[port] = due;
    return due;
  }
  std::size_t waiting(PortId port) const { return inputs_[port].inbox.size(); }
  void stamp_departure(const DepartureStamp& stamp) { stamps_.push(DepartureStamp(stamp)); }

  /// From here on, a frame that the node passes on is offered no earlier than `passed_on`, and one of its own at `own`.
  /// But one that arrived before `missed` keeps its own time: see kMissedItsMoment.
  void offer_from(TrueTime passed_on, TrueTime own, TrueTime missed = {}) {
    passed_on_from_ = passed_on;
    own_at_ = own;
    missed_ = missed;
  }

  /// Tells `node` of carrier changes, of departures, and of the frames that are in on `ports`, in order of time.
  void deliver(platform::Node& node, PortRange ports, TrueTime now);
  void transmit(PortRange ports, TrueTime horizon);

  TrueTime next_stamp() const { return stamps_.next(); }
  TrueTime next_delivery() const;
  TrueTime next_transmission() const { return earliest(next_out_); }

  void set_carrier(const SetCarrier& order);
  void begin_fault(const BeginLinkFault& order, Random random);
  void end_fault(evidence::FaultId id);

  void count_discard(PortId port, platform::Discard why) override;
  void write_counters();

 private:
  struct Arrival {
    TrueTime at;  ///< of its last bit
    TrueTime first_bit;
    Frame frame;
  };
  struct alignas(64) Input {
    TimedQueue<Arrival> inbox;
    std::uint64_t picoseconds_per_byte = 0;
    evidence::PortCounters counters;
    std::uint64_t written = 0;  ///< a digest of the counters when they last went into the evidence
  };

  static TrueTime earliest(const std::vector<TrueTime>& times) {
    TrueTime first = TrueTime::never();
    for (const TrueTime time : times) first.ns = std::min(first.ns, time.ns);
    return first;
  }
  void deliver_frame(platform::Node& node, PortId port);
  LocalTime stamp(TrueTime at);

  const Backplane& backplane_;
  Oscillator& oscillator_;
  Random stamp_noise_;
  KernelNoise kernel_noise_;
  std::vector<Input> inputs_;
  std::vector<Transmitter> outputs_;
  std::vector<TrueTime> next_in_;  ///< apart from the ports themselves, so that finding the busy ones is quick
  std::vector<TrueTime> next_out_;
  std::vector<PortId> busy_;
  TimedQueue<DepartureStamp> stamps_;
  std::vector<SetCarrier> carrier_news_;
  const Arrival* receiving_ = nullptr;
  TrueTime passed_on_from_;
  TrueTime own_at_;
  TrueTime missed_;
};

}  // namespace corvane::physics
