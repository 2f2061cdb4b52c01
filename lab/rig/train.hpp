// How a PTP event message crosses a cable with kernel stamps: behind a train of probes, each stamped at both ends.
//
//   probe:    ~run (8)  train (4)  port (2)  index (1)
//   closing:  ~run (8)  train (4)  port (2)  kProbes (1)  how long before the last probe each left (4 each)  frame
//
// The kernel takes 85 ns from one stamp to the other at best, but 600 when it writes the first into memory that is in
// no cache. So the probes go in short bursts: collecting one burst's stamps frees warm memory for the next. The far end
// times the message by whichever probe was quickest. Only intervals cross the cable.
#pragma once

#include <netinet/in.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "os/descriptor.hpp"
#include "rig/bundle.hpp"
#include "rig/wall_clock.hpp"

namespace corvane::rig {

inline constexpr std::size_t kProbes = 16;
inline constexpr std::size_t kProbeBytes = 15;
inline constexpr std::size_t kLongestClosing = kProbeBytes + 4 * kProbes + wire::kMaxFrameSize;

/// Has a socket of its own, so that the kernel stamps no other departures.
class TrainSender {
 public:
  TrainSender(RunToken run, WallClock& wall);

  /// Returns when the last probe left. Nothing, and the frame is lost, if a stamp is missing or the clock was stepped.
  std::optional<TrueTime> send(const sockaddr_in& to, PortId far_port, Bytes frame);

 private:
  static constexpr std::size_t kBurst = 4;
  static_assert(kProbes % kBurst == 0);

  void write_header(std::uint8_t* at, PortId far_port, std::size_t index) const;
  bool send_burst(const sockaddr_in& to, PortId far_port, std::size_t first);
  bool collect_stamps(std::span<WallTime, kBurst> stamps);

  RunToken run_;
  WallClock& wall_;
  Descriptor socket_;
  std::uint32_t train_;
};

/// Follows the trains on all of one node's ports.
class TrainReader {
 public:
  TrainReader(RunToken run, PortId ports) : run_(run), trains_(ports) {}

  /// False when `datagram` is no part of a train of this run. A frame none of whose probes had a `stamp` is dropped.
  bool read(Bytes datagram, std::optional<TrueTime> stamp, FrameSink& sink);

 private:
  struct Train {
    std::uint32_t number = 0;
    std::array<std::optional<TrueTime>, kProbes> arrived{};
  };

  RunToken run_;
  std::vector<Train> trains_;
};

/// Whether a frame is one whose stamps a clock will use.
bool is_timed(Bytes frame);

}  // namespace corvane::rig
