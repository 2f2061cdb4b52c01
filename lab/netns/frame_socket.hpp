// Whole Ethernet frames from every interface of a namespace, through a packet ring, and out to any one of them.
#pragma once

#include <linux/filter.h>
#include <linux/if_packet.h>

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "native/host_clock.hpp"

namespace corvane::netns {

class FrameSocket {
 public:
  struct Arrival {
    int interface = 0;
    TrueTime at;  ///< by machine_now()
    Bytes frame;
  };

  /// The interfaces whose index leaves this remainder.
  struct Share {
    unsigned remainder = 0;
    unsigned divisor = 1;
  };

  /// For the frames of one Ethernet type that tc's ingress filters have let pass. Call it inside the namespace.
  static Result<FrameSocket> open(std::uint16_t ether_type, Share interfaces, std::size_t ring_frames);

  /// For all the frames that leave by the `interfaces`.
  static Result<FrameSocket> open_tap(std::span<const int> interfaces, std::size_t ring_frames);

  int number() const { return socket_.number(); }

  /// Calls `each(Arrival)` for the frames that wait, oldest first, and for at most `most` of them.
  template <class Each>
  void read(std::size_t most, const Each& each) {
    clock_.compare();
    for (; most > 0 && std::atomic_ref(head().tp_status).load(std::memory_order_acquire) & TP_STATUS_USER; --most) {
      each(front());
      std::atomic_ref(head().tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
      next_ = (next_ + 1) % (ring_.size() / kFrameBytes);
    }
  }

  /// A frame for an interface that is down is lost, as on an unplugged cable.
  void send(int interface, Bytes frame) const;

  /// The frames that found the ring full since the last call.
  std::uint64_t take_losses() const;

 private:
  static constexpr std::size_t kFrameBytes = 2048;

  struct Unmap {
    std::size_t bytes;
    void operator()(std::uint8_t* memory) const;
  };

  static Result<FrameSocket> open_filtered(std::uint16_t ether_type, std::vector<sock_filter> program,
                                           std::size_t ring_frames);
  tpacket2_hdr& head() const { return *reinterpret_cast<tpacket2_hdr*>(&ring_[next_ * kFrameBytes]); }
  Arrival front() const;

  Descriptor socket_;
  std::unique_ptr<std::uint8_t, Unmap> mapping_;
  MutableBytes ring_;
  std::size_t next_ = 0;
  native::StampClock clock_;
};

}  // namespace corvane::netns
