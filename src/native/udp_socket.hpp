// One kernel UDP socket on one interface, with timestamps. No call waits.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <span>

#include "native/interface.hpp"
#include "wire/ethernet.hpp"

namespace corvane::native {

/// Who is asked to stamp a departure.
enum class Stamper : std::uint8_t { none, kernel, card, both };

/// A datagram that came in; or a whole frame that went out, given back with the time at which it left.
struct Stamped {
  wire::Datagram datagram;
  bool truncated = false;
  timespec by_kernel{};
  timespec by_card{};
};

inline constexpr std::size_t kControlSpace = CMSG_SPACE(sizeof(int));

/// A control message for sendmsg(), in kControlSpace bytes.
template <class T>
void write_control(char* place, int level, int type, T value) {
  auto* message = reinterpret_cast<cmsghdr*>(place);
  *message = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(message), &value, sizeof value);
}

/// The socket then stamps what arrives, and what leaves with write_stamp_request().
bool ask_for_stamps(const Descriptor& socket);
void write_stamp_request(char* place, Stamper stamper);

/// Takes the stamps and the destination's address from what recvmsg() gave.
void read_control(msghdr& header, Stamped& into);

/// Room for one batch. What it holds lasts until it is next filled.
class Inbox {
 public:
  static constexpr std::size_t kBatch = 64;

  std::span<const Stamped> fill(int socket, std::uint16_t udp_port, int flags);

 private:
  struct Slot {
    wire::FrameBuffer bytes;
    iovec span;
    sockaddr_in source;
    alignas(cmsghdr) std::array<char, 192> control;
  };

  std::array<Slot, kBatch> slots_{};
  std::array<mmsghdr, kBatch> headers_{};
  std::array<Stamped, kBatch> batch_{};
};

class UdpSocket {
 public:
  /// Bound to the interface's address it sends, and hears unicast. Bound to none it hears every group joined there.
  static Result<UdpSocket> open(int interface_index, wire::Endpoint local);

  int number() const { return socket_.number(); }
  std::uint16_t udp_port() const { return udp_port_; }

  bool send(const wire::Datagram& datagram, Stamper stamper) const;
  std::span<const Stamped> arrivals(Inbox& inbox) const { return inbox.fill(number(), udp_port_, 0); }
  std::span<const Stamped> departures(Inbox& inbox) const { return inbox.fill(number(), udp_port_, MSG_ERRQUEUE); }

 private:
  Descriptor socket_;
  std::uint16_t udp_port_ = 0;
};

}  // namespace corvane::native
