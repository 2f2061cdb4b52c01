// A UDP socket that sends runs of datagrams in one piece (GSO), takes them so (GRO), and has the kernel stamp arrivals.
#pragma once

#include <memory>
#include <string>

#include "evidence/true_time.hpp"
#include "os/descriptor.hpp"
#include "trunk/channel.hpp"

namespace corvane::trunk {

/// It may wait for a name server.
Result<wire::Endpoint> resolve(const std::string& host, std::uint16_t port);

/// No call waits or allocates. A datagram that the host refuses is lost like any other.
class UdpSocket final : public Transport {
 public:
  struct Datagram {
    Bytes bytes;  ///< until the next receive()
    wire::Endpoint from;
    TrueTime arrived;  ///< by the machine's raw clock. It may be late, but is never early
    wire::Ipv4 to{};   ///< which of this machine's addresses was called
  };

  /// An address or a port of zero is the host's to choose. `buffer_bytes` is asked of the kernel, each way.
  static Result<std::unique_ptr<UdpSocket>> open(wire::Endpoint own, std::size_t buffer_bytes);

  /// One of several on the same port. `numbers` are the trunks of all so far, in the order of their opening, ending
  /// with this one's. Each socket gets the datagrams that begin with its number, for as long as all stay open.
  static Result<std::unique_ptr<UdpSocket>> open_shared(wire::Endpoint own, std::size_t buffer_bytes,
                                                        std::span<const Number> numbers);

  explicit UdpSocket(Descriptor socket);

  /// Gives up its port for another that the host chooses. descriptor() changes, unless that fails.
  void take_new_port();

  /// NAT and firewalls pass only answers from the address that was called. Zero is the host's choice.
  void send_from(wire::Ipv4 address) { source_ = address; }
  void set_marks(const wire::Marks& marks) { marks_ = marks; }

  /// With PTP's DSCP. What is queued has audio's.
  void send_now(wire::Endpoint to, Bytes datagram) override;
  MutableBytes queue(wire::Endpoint to, std::size_t size) override;
  void send_queue();

  std::optional<Datagram> receive();

  /// True if receive() has datagrams left, of which descriptor() shows nothing.
  bool holds_datagrams() const { return !unread_.bytes.empty(); }

  int descriptor() const { return socket_.number(); }
  wire::Endpoint address() const;

  /// What the kernel granted for arrivals. Without CAP_NET_ADMIN that is net.core.rmem_max at most.
  std::size_t buffer_bytes() const;
  void set_buffer_bytes(std::size_t bytes);

 private:
  /// Datagrams of one size to one address, of which only the last may be shorter.
  struct Run {
    wire::Endpoint to;
    MutableBytes bytes;
    std::size_t segment = 0;
  };

  bool read();
  void send_apart(const Run& run) const;

  Descriptor socket_;
  wire::Ipv4 source_;
  wire::Marks marks_;
  std::vector<std::uint8_t> outbox_;
  std::size_t queued_ = 0;
  std::vector<Run> runs_;
  bool segments_ = true;  ///< until the kernel refuses to

  std::vector<std::uint8_t> inbox_;
  Datagram unread_;
  std::size_t unread_segment_ = 0;
  Duration raw_ahead_{};  ///< the most that the raw clock has been ahead of the wall clock since the socket was empty
};

}  // namespace corvane::trunk
