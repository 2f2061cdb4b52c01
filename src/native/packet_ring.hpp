// One interface's media, in memory that the kernel writes and the node reads: no system call for a packet.
#pragma once

#include <linux/if_packet.h>

#include <memory>

#include "native/udp_socket.hpp"

namespace corvane::native {

/// It takes every multicast datagram but PTP's, SAP's and control's, in or out, and IGMP's general queries. It leaves
/// out what this process's FrameSockets send. The kernel still holds the memberships.
class PacketRing {
 public:
  /// An odd number of cache lines, so that the frames do not all compete for the same few places in a cache.
  static constexpr std::size_t kFrameBytes = 1600;

  /// Making a ring and closing one each take tens of milliseconds, so a node keeps its rings for life.
  static Result<PacketRing> open(std::size_t frames);
  static bool takes(wire::Endpoint group);

  /// It takes nothing until it has an interface, or after that has been removed.
  Result<> move_to(int interface_index) const;

  /// It does at first. That costs each packet that this machine sends a sixth more, even if the ring leaves it out.
  void look_at_outgoing(bool looks) const;

  /// It takes nothing more, and keeps what it has.
  void stop_taking() const;

  /// How many frames have found it full since the last call.
  std::uint64_t take_dropped() const;

  int number() const { return socket_.number(); }

  struct Entry {
    Stamped stamped;  ///< `truncated` if it is damaged in any way
    bool outgoing = false;
    bool is_query = false;
    std::size_t segment_bytes = 0;  ///< if the payload is a burst of datagrams that no card has cut up, as on a veth
    bool is_long = false;           ///< it did not fit the ring, and its bytes last only until the next at()
  };

  /// How many have come, up to `most`.
  std::size_t waiting(std::size_t most) const;

  /// Whether those take more than that part of it, which is less than 1.
  bool is_fuller_than(double part) const;

  /// One of those, counted from the oldest. Its bytes last until it is popped. Each must be asked for once, in order.
  Entry at(std::size_t ahead);
  void pop();

  /// Of one that has come: when it did, in nanoseconds of the system's clock.
  std::int64_t stamp(std::size_t ahead) const;

  /// Pops the oldest frames unread, for as long as they came before that.
  void drop_before(std::int64_t stamp);

  /// Or poll() would go on reporting that the interface once went down.
  void clear_error() const;

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(std::uint8_t* memory) const;
  };

  std::size_t read_queued(std::span<mmsghdr> messages) const;
  MutableBytes read_long_frame();
  tpacket2_hdr& frame(std::size_t ahead) const;

  Descriptor socket_;
  std::unique_ptr<std::uint8_t, Unmap> memory_{nullptr, Unmap{0}};
  std::vector<std::uint8_t> long_frame_;
  std::size_t frames_ = 0;
  std::size_t next_ = 0;
};

}  // namespace corvane::native
