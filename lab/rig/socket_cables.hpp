// Cables made of UDP sockets on loopback, which carry bundles as a NIC moves batches.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <vector>

#include "os/descriptor.hpp"
#include "rig/bundle.hpp"
#include "rig/cables.hpp"
#include "rig/lockstep.hpp"
#include "rig/train.hpp"

namespace corvane::rig {

/// Where a node's cables end. The launcher keeps it open, so its address outlives the node and is no other run's.
class CableSocket {
 public:
  /// On a port that the kernel chooses. It may hold less than `backlog_bytes`, if the host allows no more.
  static Result<CableSocket> open(std::size_t backlog_bytes);

  /// From now on the kernel stamps each datagram as it arrives.
  Result<> stamp_arrivals() const;

  int descriptor() const { return socket_.number(); }
  std::uint16_t udp_port() const;
  std::size_t backlog_bytes() const;

  /// Datagrams that found it full, since it was opened.
  std::uint32_t overflowed() const;

 private:
  explicit CableSocket(Descriptor socket) : socket_(std::move(socket)) {}

  Descriptor socket_;
};

/// How late the quickest probe of a train usually is on this host, by trains that the caller sends to itself.
Duration measure_kernel_lateness();

struct FarEnd {
  std::uint16_t udp_port = 0;
  PortId port = 0;
  Duration tick = 1ns;  ///< it looks at its socket only this often
  NodeId node = 0;
};

struct Wiring {
  RunToken run = 0;
  std::size_t bundle_bytes = 0;
  std::vector<int> sockets;      ///< each takes the bundles of any number of ports
  std::vector<FarEnd> far_ends;  ///< by this node's PortId
};

/// What kernel stamps need. The sockets must stamp their arrivals.
struct HostClocks {
  RigClock monotonic;
  WallClock::Origin wall;

  static HostClocks of(const RigClock& clock) {
    return {clock, [epoch = clock.epoch()] { return wall_time_at(epoch); }};
  }
};

class SocketCables final : public Cables {
 public:
  explicit SocketCables(Wiring wiring, const std::optional<HostClocks>& kernel_stamps = {});

  /// In lockstep: receive() then says that there is more until `node` has read or lost all that was sent to it.
  SocketCables(Wiring wiring, Lockstep lockstep, NodeId node);

  void send(PortId port, Bytes frame, TrueTime arrival) override;
  std::optional<TrueTime> send_stamped(PortId port, Bytes frame) override;
  void flush(TrueTime next_turn) override;
  bool receive(FrameSink& sink) override;
  void foresee(Forecast& forecast, bool sends) const override;
  CableTotals take_totals() override { return std::exchange(totals_, {}); }

 private:
  /// The arguments of one sendmmsg().
  struct Batch {
    explicit Batch(std::size_t size);

    std::vector<iovec> buffers;
    std::vector<mmsghdr> messages;
    std::vector<NodeId> receivers;
  };

  struct Stamping {
    Stamping(const Wiring& wiring, const HostClocks& clocks);

    RigClock clock;
    WallClock wall;
    TrainSender sender;
    TrainReader reader;
  };

  void stage(std::size_t slot, PortId port);
  void ship(std::size_t staged);

  bool awaits_datagrams();

  // False if there was no datagram.
  bool receive_plain(int socket, FrameSink& sink);
  bool receive_stamped(int socket, FrameSink& sink);

  Wiring wiring_;
  std::vector<sockaddr_in> addresses_;
  std::vector<BundleWriter> writers_;
  BundleReader reader_;
  Batch outgoing_;
  std::vector<std::uint8_t> inbox_;
  std::optional<Stamping> stamping_;
  TrueTime this_turn_;  ///< as the last flush() foresaw it
  CableTotals totals_;
  std::optional<Lockstep> lockstep_;
  DatagramCount* incoming_ = nullptr;  ///< in lockstep
  std::uint64_t overflowed_ = 0;       ///< as last asked of the kernel
};

}  // namespace corvane::rig
