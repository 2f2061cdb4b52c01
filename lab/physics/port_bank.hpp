// All the network ports of one chassis: frames in with their stamps, frames out through the queues, and the counters.
#pragma once

#include <optional>
#include <vector>

#include "physics/arrivals.hpp"
#include "physics/inbox.hpp"
#include "physics/kernel_noise.hpp"
#include "physics/oscillator.hpp"
#include "physics/tournament.hpp"
#include "physics/transmitter.hpp"
#include "platform/ports.hpp"
#include "recording/discard_counter.hpp"

namespace corvane::physics {

/// The ports from `first` up to, and without, `end`.
struct PortRange {
  PortId first = 0;
  PortId end = 0;
};

class PortBank final : public platform::Ports, public recording::DiscardCounter {
 public:
  PortBank(const Backplane& backplane, NodeId node, std::span<const PortId> tapped, Oscillator& oscillator,
           Random stamp_noise);

  /// Makes room now, on every port, for bursts of this many frames.
  void reserve(std::size_t frames);

  /// It allocates, so it is not for the wall clock.
  void witness_arrivals() { arrivals_.emplace(backplane_); }

  PortId count() const override { return static_cast<PortId>(next_in_.size()); }
  void send(PortId port, Bytes frame, platform::StampTag tag) override;
  std::optional<wire::Frame> open(Bytes frame) const override;
  PortRange all() const { return {0, count()}; }

  Inbox& inbox(PortId port) { return inboxes_[port]; }
  void prefetch() const {
    for (const Inbox& inbox : inboxes_) inbox.prefetch();
  }
  void stamp_departure(const DepartureStamp& stamp) { stamps_.push(DepartureStamp(stamp)); }

  /// From here on, a frame that the node passes on is offered no earlier than `passed_on`, and one of its own at `own`.
  /// But one that arrived before `missed` keeps its own time: see kMissedItsMoment. So does a PTP message.
  void offer_from(TrueTime passed_on, TrueTime own, TrueTime missed = {}) {
    passed_on_from_ = passed_on;
    own_at_ = own;
    missed_ = missed;
  }

  /// Tells `node` of carrier changes, of departures, and of the frames that are in on `ports`, in order of time.
  void deliver(platform::Node& node, PortRange ports, TrueTime now);

  /// A frame of media that was wholly in at `due`, after any that came before it on that port.
  void deliver_in_place(platform::Node& node, PortId port, Bytes frame, TrueTime arrives, TrueTime due);
  void transmit(PortRange ports, TrueTime horizon);

  TrueTime next_stamp() const { return stamps_.next(); }
  TrueTime next_delivery() const {
    return carrier_news_.empty() ? std::min(earliest(next_in_), stamps_.next()) : backplane_.witness.now();
  }
  TrueTime next_transmission() const { return earliest(next_out_); }

  void set_carrier(const SetCarrier& order);
  void allow_for_stall(TrueTime until);
  void begin_fault(const BeginLinkFault& order, Random random);
  void begin_bad_stamps(const BeginBadStamps& order) { bad_stamps_.push_back(order); }
  void end_fault(evidence::FaultId id);
  void abandon_queues();

  void count_discard(PortId port, platform::Discard why) override;
  /// With `must_write`, the first port's are written even if they have not changed.
  void write_counters(bool must_write = false);

 private:
  /// The frame that the node is being told of.
  struct Receiving {
    FanOut fan_out;
    Bytes bytes;
    TrueTime ready;  ///< to be passed on
    bool is_timing;

    bool is(Bytes other) const { return other.data() == bytes.data() && other.size() == bytes.size(); }
  };
  struct Tally {
    evidence::PortCounters counters;
    std::uint64_t written = 0;  ///< a digest of the counters when they last went into the evidence
  };

  static TrueTime earliest(const std::vector<TrueTime>& times) {
    TrueTime first = TrueTime::never();
    for (const TrueTime time : times) first.ns = std::min(first.ns, time.ns);
    return first;
  }
  void deliver_news(platform::Node& node, TrueTime now);
  void deliver_frame(platform::Node& node, PortId port);
  LocalTime stamp(TrueTime at);

  std::vector<TrueTime> next_in_;  ///< apart from the ports themselves, so that finding the busy ones is quick
  std::vector<TrueTime> next_out_;
  std::vector<Inbox> inboxes_;
  std::vector<Transmitter> outputs_;
  Receiving* receiving_ = nullptr;
  TrueTime passed_on_from_;
  TrueTime own_at_;
  TrueTime missed_;
  TimedQueue<DepartureStamp> stamps_;
  std::vector<SetCarrier> carrier_news_;
  const Backplane& backplane_;
  Oscillator& oscillator_;
  Tournament tournament_;
  Random stamp_noise_;
  KernelNoise kernel_noise_;
  std::vector<BeginBadStamps> bad_stamps_;
  std::vector<Tally> tallies_;
  std::optional<Arrivals> arrivals_;
};

}  // namespace corvane::physics
