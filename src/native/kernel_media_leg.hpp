// A kernel's interface as a media lane has it: its own ring or sockets, and what control has published about the rest.
#pragma once

#include <map>
#include <memory>

#include "base/published.hpp"
#include "native/arrival_batch.hpp"
#include "native/host_clock.hpp"
#include "native/media_leg.hpp"
#include "native/outbox.hpp"
#include "native/packet_ring.hpp"
#include "native/stream_joins.hpp"
#include "native/wake_event.hpp"

namespace corvane::native {

using SharedSocket = std::shared_ptr<const UdpSocket>;

class KernelMediaLeg final : public MediaLeg {
 public:
  struct Links {
    wire::Ipv4 address;
    bool carrier = false;
    std::shared_ptr<const StreamJoins> joins = std::make_shared<StreamJoins>();
    std::map<std::uint16_t, SharedSocket> senders{};  ///< by the port that a stream wants to be sent from
    int interface_index = 0;
    std::shared_ptr<const FrameSocket> frames{};  ///< in place of `senders`, if it is permitted
    std::vector<std::uint32_t> local_groups{};    ///< in order. What is sent to these must reach this machine too
    std::shared_ptr<Outbox> outbox{};             ///< if there are `senders`
    std::vector<SharedSocket> receivers{};
    std::vector<std::shared_ptr<PacketRing>> rings{};  ///< all but the last take nothing new
  };

  /// `control` is raised when a switch's query comes. A standby is given the `first` lane's leg, which outlives it.
  KernelMediaLeg(Leg leg, WakeEvent& control, const KernelMediaLeg* first = nullptr)
      : leg_(leg), control_(control), first_(first) {}

  // For control.

  void publish(Links links) { links_.publish(std::move(links)); }

  /// Whether a switch's general query has come since the last call.
  bool take_query() { return has_query_.load(std::memory_order_relaxed) && has_query_.exchange(false); }

  /// Whether a wanted packet has come from this machine itself since the last call.
  bool take_heard_outgoing() { return has_heard_outgoing_.exchange(false); }

  // For the lane.

  void update(TrueTime now) override;
  TrueTime watch(std::vector<pollfd>& watched) override;
  Haul collect(std::span<const pollfd> polled, Taker& taker) override;
  Haul collect_as_standby(Taker& taker) override;
  Haul collect_all(Taker& taker) override;
  TrueTime oldest_unread() override;
  bool is_fuller_than(double part) override;
  void send(const wire::Datagram& datagram, bool is_of_a_burst) override;
  void flush() override;

 private:
  Haul collect_ready(const pollfd& ready, Taker& taker);
  Haul collect_socket(const UdpSocket& socket, Taker& taker);
  Haul collect_ring(PacketRing& ring, Taker& taker);
  TrueTime arrival_of(const PacketRing& ring, std::size_t ahead) const;
  void take_entry(PacketRing::Entry entry, Taker& taker);
  void take_arrival(const Stamped& stamped, bool is_outgoing, Taker& taker);

  Leg leg_;
  ArrivalBatch arrivals_{leg_};
  WakeEvent& control_;
  const KernelMediaLeg* first_;
  StampClock system_clock_;
  TrueTime comparison_due_;
  TrueTime sockets_read_until_ = TrueTime::never();  ///< see oldest_unread()
  std::unique_ptr<Inbox> inbox_ = std::make_unique<Inbox>();
  std::atomic<bool> has_query_ = false;
  std::atomic<bool> has_heard_outgoing_ = false;
  Published<Links> links_;
  alignas(64) Relaxed<std::int64_t> finished_until_;  ///< the kernel's stamp of the last frame that this lane has taken
};

}  // namespace corvane::native
