// Whole Ethernet frames in and out of a real interface: one end of a veth pair, a network card, or a tap.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "native/udp_socket.hpp"

namespace corvane::native {

/// Only opening one and closing one can wait.
class RawSocket {
 public:
  /// Streams can have a socket of their own, so that timing and control never wait behind them. See wire::is_stream().
  enum class Takes : std::uint8_t { all, streams, others };

  /// It takes nothing until move_to().
  static Result<RawSocket> open(Takes takes);
  Result<> move_to(int interface_index) const;

  /// Takes the program's end of a tap, or else opens a socket for all of the interface's frames.
  static Result<RawSocket> attach_to(const std::string& interface, int index);

  int number() const { return descriptor_.number(); }

  /// False when the interface would not take it. A tap gives no stamps.
  bool send(Bytes frame, Stamper stamper = Stamper::none) const;

  /// The payload is the whole frame, and lasts until the next call. It is empty if the frame was too long.
  std::optional<Stamped> receive();
  std::span<const Stamped> departures(Inbox& inbox) const { return inbox.fill(number(), 0, MSG_ERRQUEUE); }

 private:
  RawSocket(Descriptor descriptor, bool is_tap);

  Stamped next_segment();

  Descriptor descriptor_;
  bool is_tap_;
  std::vector<std::uint8_t> buffer_;

  /// What is left of a burst of datagrams that no card has cut up, as on a veth.
  Stamped burst_;
  std::size_t segment_bytes_ = 0;
  wire::FrameBuffer segment_{};
};

}  // namespace corvane::native
