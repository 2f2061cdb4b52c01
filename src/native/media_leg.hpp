// One leg as a media lane has it: its own ring or sockets, and what control has published about the rest.
#pragma once

#include <poll.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "base/published.hpp"
#include "base/relaxed.hpp"
#include "evidence/records.hpp"
#include "native/host_clock.hpp"
#include "native/outbox.hpp"
#include "native/packet_ring.hpp"
#include "platform/joins.hpp"

namespace corvane::native {

/// The streams that a leg has joined. It never changes, but for the marks that the lanes leave for control.
class StreamJoins {
 public:
  struct Join {
    wire::Endpoint group;
    wire::Ipv4 source;
  };

  explicit StreamJoins(std::vector<Join> joins = {});

  /// For a lane. See platform::Joins::cover().
  bool cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const;

  /// For control: visits each join for which something has come since the last call.
  template <class Visit>
  void take_heard(const Visit& visit) const {
    for (std::size_t each = 0; each < joins_.size(); ++each) {
      if (heard_[each].exchange(false, std::memory_order_relaxed)) visit(joins_[each]);
    }
  }

 private:
  bool hear(wire::Endpoint group, wire::Ipv4 source) const;

  std::vector<Join> joins_;
  boost::unordered_flat_map<platform::Joins::Key, std::uint32_t, platform::Joins::Hash> numbers_;
  mutable std::vector<std::atomic<bool>> heard_;
};

using SharedSocket = std::shared_ptr<const UdpSocket>;

/// The media in one batch.
struct Haul {
  std::size_t packets = 0;
  bool full = false;  ///< so more may be waiting
};

class MediaLeg {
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

  /// Takes what a leg has collected from one socket.
  class Taker {
   public:
    virtual ~Taker() = default;

    /// Comes after the socket is read, so that no stamp lies in the turn's future.
    virtual void begin_batch() = 0;

    /// `at` is never() when the stamp is missing.
    virtual void arrived(Leg leg, const wire::Datagram& datagram, TrueTime at) = 0;
  };

  explicit MediaLeg(Leg leg) : leg_(leg) {}

  // For control.

  void publish(Links links) { links_.publish(std::move(links)); }
  void add_counters_to(evidence::PortCounters& counters) const;

  /// Whether a switch's general query has come since the last call.
  bool take_query() { return has_query_.exchange(false); }

  /// Whether a wanted packet has come from this machine itself since the last call.
  bool take_heard_outgoing() { return has_heard_outgoing_.exchange(false); }

  // For the lane. Safe in real time.

  /// Takes up what control has published. Not between watch() and collect(), nor between send() and flush().
  void update() { links_.update(); }

  void watch(std::vector<pollfd>& watched) const;

  /// Reads one batch at most, and nothing unless `ready` is one of its own sockets.
  Haul collect(const pollfd& ready, Inbox& inbox, Taker& taker);
  bool has_query() const { return has_query_.load(std::memory_order_relaxed); }

  /// To be called now and then, so that two steps of the system's clock do not pass for one.
  void compare_clocks() { system_clock_.compare(); }

  /// See platform::MediaPlatform.
  void send(const wire::Datagram& datagram, bool is_of_a_burst);
  void flush();
  void count_discard(bool is_malformed) { (is_malformed ? malformed_ : unwanted_).add(1); }

 private:
  Haul collect_ring(PacketRing& ring, const pollfd& ready, Taker& taker);
  void take_arrival(const Stamped& stamped, bool is_outgoing, Taker& taker);

  Leg leg_;
  StampClock system_clock_;
  Relaxed<std::uint64_t> frames_in_;
  Relaxed<std::uint64_t> frames_out_;
  Relaxed<std::uint64_t> bytes_out_;
  Relaxed<std::uint64_t> overflowed_;
  Relaxed<std::uint64_t> no_carrier_;
  Relaxed<std::uint64_t> malformed_;
  Relaxed<std::uint64_t> unwanted_;
  std::atomic<bool> has_query_ = false;
  std::atomic<bool> has_heard_outgoing_ = false;
  Published<Links> links_;
};

}  // namespace corvane::native
