// The way from a host on a memory link to its switch's port: the queue that its network card would have, and the
// limits that keep what it sends from costing any other node a packet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fabric/transmitter.hpp"

namespace corvane::switching {

struct HostLimits {
  bool is_paced = true;    ///< false for a controller, which may speak to every device at once
  Duration latency = 4ms;  ///< the show's longest. A stream may catch up on so long a backlog at once
};

class HostQueue {
 public:
  /// The references outlive the queue.
  HostQueue(PortId port, const fabric::PortSpec& spec, HostLimits limits, fabric::Line& line,
            fabric::FramePool& frames);
  HostQueue(const HostQueue&) = delete;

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

  bool has_room_for_audio(wire::Ipv4 group, TrueTime ready);
  void pace(Pacer& pacer, fabric::Frame&& frame, TrueTime ready, Duration charge);
  void enqueue(fabric::Frame&& frame, TrueTime ready);

  fabric::Line& line_;
  TrueTime due_ = TrueTime::never();
  HostLimits limits_;
  boost::unordered_flat_map<std::uint32_t, TrueTime> audio_charged_until_;  ///< by group
  Pacer to_one_;
  Pacer to_many_;
  std::uint64_t refused_ = 0;
  fabric::TimedQueue<fabric::DepartureStamp> no_stamps_;
  fabric::Transmitter queue_;
};

}  // namespace corvane::switching
