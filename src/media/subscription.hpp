// A receiver's membership of one stream, which all its routes from that stream share.
#pragma once

#include <memory>
#include <optional>

#include "base/relaxed.hpp"
#include "media/copy_check.hpp"
#include "media/first_copies.hpp"
#include "media/founding_watch.hpp"
#include "media/merged_stream.hpp"
#include "media/packet_tag.hpp"
#include "media/packet_time.hpp"
#include "media/packetiser.hpp"
#include "media/repacketiser.hpp"
#include "media/source_filter.hpp"
#include "media/standby_repacketiser.hpp"

namespace corvane::media {

/// A foreign sender on show time says nothing of renumbering. One with its own clock is placed by our count.
inline Duration foreign_shift(const Stream& stream, const Renumbering& own) {
  return stream.dialect->clock_offset ? -own.total : 0ns;
}

/// Control makes it and frees it. In between, control reads only `stream` and `heard`, and the rest is the engine's.
struct Subscription {
  Subscription(const Stream& joined, Duration latency)
      : repacketiser(joined.dialect ? std::make_unique<Repacketiser>(joined, latency) : nullptr),
        sources(has_one_sender(joined) ? nullptr : std::make_unique<SourceFilter>(joined, latency)),
        packetiser(joined),
        firsts(packetiser.cadence()),
        copies(packetiser.cadence(), latency),
        merged(joined, latency),
        stream(joined) {}

  /// The show fixes both addresses and the SSRC, so no other sender's packets get this far.
  static bool has_one_sender(const Stream& stream) {
    return !stream.dialect && stream.flows.red.source != wire::Ipv4{} && stream.flows.blue.source != wire::Ipv4{};
  }

  /// A packet has arrived, sound and in time. A pause in which its leg missed no packet lay between a sender's bursts.
  void note_arrival(Leg leg, LocalTime arrived, PacketNumber packet = -1) {
    const PacketNumber before = std::exchange(last_packet[leg], packet);
    if (!last_arrival[leg] || (arrived - *last_arrival[leg] > kLongestPause && packet != before + 1)) [[unlikely]] {
      heard.steady_since[leg].set(arrived);
      std::atomic_thread_fence(std::memory_order_release);
    }
    last_arrival[leg] = arrived;
    heard.arrival[leg].set(arrived);
  }

  /// What control may know of the packets. Each time is never until there is one.
  struct Heard {
    PerLeg<Relaxed<LocalTime>> arrival{Relaxed(LocalTime::never()), Relaxed(LocalTime::never())};
    Relaxed<LocalTime> refusal{LocalTime::never()};  ///< of a packet of another stream, format or sender
    Relaxed<bool> has_same_last_packet;
    PerLeg<Relaxed<LocalTime>> steady_since{Relaxed(LocalTime::never()), Relaxed(LocalTime::never())};

    /// The last packet of a foreign stream by which its sender's clock was wrong, and that FeedClock.
    Relaxed<LocalTime> wrong_clock{LocalTime::never()};
    Relaxed<Duration> behind;
    Relaxed<Duration> drift;
    Relaxed<bool> is_unplayable;
  };

  /// What two lanes share. The first says here which packets a standby may play.
  struct Lanes {
    Lanes(const Stream& joined, const Packetiser& packets) {
      if (joined.dialect && !packets.cadence().is_video()) foreign = std::make_unique<StandbyRepacketiser>(joined);
    }

    /// As `source` holds it, which is zero for none.
    static std::uint64_t accepted(const wire::Datagram& datagram) {
      return std::uint64_t{1} << 32 | datagram.source.address.bits;
    }
    static constexpr Duration kNoShift = Duration::max();

    Shared<PacketNumber> reach{-1};  ///< the latest packet that either lane has been about to play
    PerLeg<Shared<std::uint64_t>> source{Shared<std::uint64_t>(), Shared<std::uint64_t>()};
    Shared<Duration> shift{kNoShift};              ///< none while the outputs are out of place, or may be
    std::unique_ptr<StandbyRepacketiser> foreign;  ///< of a foreign stream of sound
  };

  std::unique_ptr<Lanes> lanes;                ///< if there is a standby, which also reads `stream` and `packetiser`
  std::unique_ptr<Repacketiser> repacketiser;  ///< of a foreign stream
  std::unique_ptr<SourceFilter> sources;
  Packetiser packetiser;
  FirstCopies firsts;
  CopyCheck copies;
  PerLeg<std::optional<LocalTime>> last_arrival;
  PerLeg<PacketNumber> last_packet{};
  Heard heard;
  std::optional<PacketNumber> newest;     ///< content is not kept, so no route can begin or end at or before this
  std::optional<Duration> settled_shift;  ///< of the last packet that came while neither end had just been renumbered
  FoundingWatch founding;
  std::optional<PacketNumber> patched_from;  ///< while a patch of its routes is only partly made
  MergedStream merged;
  ShowTime stats_reported;
  const Stream stream;
};

}  // namespace corvane::media
