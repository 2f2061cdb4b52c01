// All the network ports of one node: frames in with their stamps, frames out through the queues, and the counters.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "fabric/inbox.hpp"
#include "fabric/stamper.hpp"
#include "fabric/stream_table.hpp"
#include "fabric/tournament.hpp"
#include "fabric/transmitter.hpp"
#include "platform/ports.hpp"
#include "platform/reporter.hpp"

namespace corvane::fabric {

/// The ports from `first` up to, and without, `end`.
struct PortRange {
  PortId first = 0;
  PortId end = 0;
};

class PortBank final : public platform::Ports {
 public:
  /// The lines, `frames` and `stamper` outlive the bank.
  PortBank(std::span<const PortSpec> specs, const std::function<Line&(PortId)>& line_of, FramePool& frames,
           Stamper& stamper);
  PortBank(const PortBank&) = delete;

  /// Makes room now, on every port, for bursts of this many frames.
  void reserve(std::size_t frames);

  /// See EgressQueue::set_line().
  bool set_spec(PortId port, const PortSpec& spec) {
    inboxes_[port].set_rate(spec.bits_per_second);
    return outputs_[port].set_spec(spec);
  }

  PortId count() const override { return static_cast<PortId>(next_in_.size()); }
  void send(PortId port, Bytes frame, platform::StampTag tag) override;
  std::optional<wire::Frame> open(Bytes frame) const override;
  PortRange all() const { return {0, count()}; }

  /// From now on the node's `table`, unless it is null, chooses the ports of its streams, and it is not told of them.
  void forward_streams_by(StreamTable* table) { table_ = table; }

  Line& line(PortId port) { return outputs_[port].line(); }
  void list_lines(PortId port, LineList& lines) const { outputs_[port].list_lines(lines); }
  TrueTime next_transmission(PortId port) const { return next_out_[port]; }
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
    return carrier_news_.empty() ? std::min(earliest(next_in_), stamps_.next()) : TrueTime{};
  }
  TrueTime next_transmission() const { return earliest(next_out_); }

  void set_carrier(PortId port, bool up);
  void allow_for_stall(TrueTime until);
  void abandon_queues();

  /// The port's line has been given junk or held frames from `now`, which its queue has yet to hear of.
  void stir(PortId port, TrueTime now) { next_out_[port] = std::min(next_out_[port], now); }

  void count_discard(PortId port, platform::Discard why);
  evidence::PortCounters counters(PortId port) const;
  std::uint64_t went_round(PortId port) const { return outputs_[port].went_round(); }

 private:
  /// The frame that the node is being told of.
  struct Receiving {
    FanOut fan_out;
    Bytes bytes;
    TrueTime ready;  ///< to be passed on
    bool is_timing;

    bool is(Bytes other) const { return other.data() == bytes.data() && other.size() == bytes.size(); }
  };
  struct CarrierNews {
    PortId port;
    bool up;
  };
  struct Discards {
    std::uint64_t malformed = 0;
    std::uint64_t unwanted = 0;
  };

  static TrueTime earliest(const std::vector<TrueTime>& times) {
    TrueTime first = TrueTime::never();
    for (const TrueTime time : times) first.ns = std::min(first.ns, time.ns);
    return first;
  }
  void deliver_news(platform::Node& node, TrueTime now);
  void deliver_frame(platform::Node& node, PortId port);
  void tell(platform::Node& node, PortId port, Inbox::Arrival&& arrival);
  void forward_stream(PortId ingress, Inbox::Arrival&& arrival);
  TrueTime ready_to_pass_on(const Inbox::Arrival& arrival) const;

  std::vector<TrueTime> next_in_;  ///< apart from the ports themselves, so that finding the busy ones is quick
  std::vector<TrueTime> next_out_;
  std::vector<Inbox> inboxes_;
  std::vector<Transmitter> outputs_;
  Receiving* receiving_ = nullptr;
  StreamTable* table_ = nullptr;
  std::vector<PortId> chosen_;  ///< by the table, for one frame
  TrueTime doubtful_before_;    ///< audio that arrived before this may be dead, which is for the node to judge
  TrueTime passed_on_from_;
  TrueTime own_at_;
  TrueTime missed_;
  TimedQueue<DepartureStamp> stamps_;
  std::vector<CarrierNews> carrier_news_;
  FramePool& frames_;
  Stamper& stamper_;
  Tournament tournament_;
  std::vector<Discards> discards_;
};

}  // namespace corvane::fabric
