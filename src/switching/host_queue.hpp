// The way from a host on a memory link to its switch's port: the queue that its network card would have, and the
// limits that keep what it sends from costing any other node a packet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/show/show_messages.hpp"
#include "fabric/transmitter.hpp"

namespace corvane::switching {

class HostQueue {
 public:
  /// The references outlive the queue.
  HostQueue(PortId port, const fabric::PortSpec& spec, bool is_paced, fabric::Line& line, fabric::FramePool& frames);
  HostQueue(const HostQueue&) = delete;

  /// Each of the host's `streams` may catch up on a `latency` at once. See fabric::EgressQueue::set_line().
  bool follow(const fabric::PortSpec& spec, std::span<const control::StreamRate> streams, Duration latency);

  /// `stamp` is when the host says that it sent the frame, and `ready` is when it joins the queue.
  void offer(fabric::Frame&& frame, TrueTime stamp, TrueTime ready);

  TrueTime next_transmission() const { return std::min({due_, line_.next_junk(), line_.next_release()}); }
  void transmit(TrueTime now);

  /// What next_transmission() touches, and what a packet of a stream does.
  void list_lines(LineList& lines, bool sends) const {
    lines.add(&line_, sizeof line_);
    lines.add(this);
    if (!sends) return;
    lines.add(this, &to_many_.waiting);
    queue_.list_lines(lines);
  }

  /// Frames that found the buffer full, or were beyond a limit.
  std::uint64_t dropped() const;

  /// Frames that were put in the lowest class, since their stream sent more than the show gives it.
  std::uint64_t demoted() const { return demoted_; }

 private:
  /// Spaces frames out before they join the queue.
  struct Pacer {
    struct Waiting {
      TrueTime at;
      fabric::Frame frame;
    };

    Duration burst;  ///< so much of the charges passes at once
    fabric::TimedQueue<Waiting> waiting{};
    TrueTime charged_until{};
  };

  /// Each charge is kept as the time at which it will have been paid off.
  struct Account {
    TrueTime for_packets;
    TrueTime for_bytes;
    std::uint64_t picoseconds_per_byte = 0;  ///< zero for a stream that the show lacks
  };

  void offer_stream(fabric::Frame&& frame, wire::Ipv4 group, TrueTime ready);
  void demote(const fabric::Frame& frame, TrueTime ready);
  void pace(Pacer& pacer, fabric::Frame&& frame, TrueTime ready, Duration charge);
  void enqueue(fabric::Frame&& frame, TrueTime ready);

  fabric::Line& line_;
  TrueTime due_ = TrueTime::never();
  bool is_paced_;
  Duration latency_{};
  boost::unordered_flat_map<std::uint32_t, Account> accounts_;  ///< by group
  std::size_t most_accounts_ = 0;
  Pacer to_one_;
  Pacer to_many_;
  std::uint64_t refused_ = 0;
  std::uint64_t demoted_ = 0;
  fabric::FramePool& frames_;
  fabric::TimedQueue<fabric::DepartureStamp> no_stamps_;
  fabric::Transmitter queue_;
};

}  // namespace corvane::switching
