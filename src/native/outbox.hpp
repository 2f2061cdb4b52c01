// The datagrams that a lane has yet to send on one leg, which then go in few system calls.
#pragma once

#include <linux/if_packet.h>

#include "native/udp_socket.hpp"

namespace corvane::native {

/// Sends multicast as whole IP packets. That spares the kernel routing them, which is half of what a datagram costs it.
/// They pass the interface's queue and its taps, but no socket on this machine hears them.
class FrameSocket {
 public:
  /// Empty without cap_net_raw. Closing one takes tens of milliseconds, so a node keeps it for life.
  static std::optional<FrameSocket> open();

  /// Of all that this process sends this way.
  static std::uint32_t mark();

  int number() const { return socket_.number(); }

 private:
  Descriptor socket_;
};

/// Safe in real time. journal/sending.md compares the ways of sending.
class Outbox {
 public:
  static constexpr std::size_t kRoom = 16;

  bool is_empty() const { return datagrams_ == 0; }
  bool is_full() const { return datagrams_ == kRoom; }

  /// Each socket must last until send().
  void add(const wire::Datagram& datagram, const UdpSocket& socket);
  void add(const wire::Datagram& datagram, const FrameSocket& socket, int interface_index);

  /// A run of these to one group crosses the kernel as one message, which the card or its driver cuts up (UDP GSO).
  void add_segment(const wire::Datagram& datagram, const UdpSocket& socket);

  /// In datagrams, but for `bytes`.
  struct Sent {
    std::size_t sent = 0;
    std::size_t bytes = 0;
    std::size_t overflowed = 0;
    std::size_t refused = 0;
  };
  Sent send();

 private:
  struct Message {
    int socket = -1;
    wire::Endpoint group;
    std::size_t datagrams = 0;
    std::size_t payload_bytes = 0;
    std::size_t segment_bytes = 0;  ///< zero unless it came from add_segment()
    iovec span{};
    sockaddr_in address{};
    sockaddr_ll link_address{};
    alignas(cmsghdr) std::array<char, 2 * kControlSpace> control{};
  };

  Message& begin_message(int socket, const wire::Datagram& datagram, Bytes bytes);
  Bytes store(Bytes payload);
  void send_apart(std::size_t index, Sent& tally);

  std::array<std::uint8_t, kRoom * wire::kMaxFrameSize> bytes_{};
  std::array<Message, kRoom> messages_{};
  std::array<mmsghdr, kRoom> headers_{};
  std::size_t bytes_used_ = 0;
  std::size_t count_ = 0;  ///< of messages
  std::size_t datagrams_ = 0;
  bool can_segment_ = true;
};

}  // namespace corvane::native
