// Takes in one feed from another clock: merges its legs, and gives its sound on the device's own count.
#pragma once

#include "base/published.hpp"
#include "media/cadence.hpp"
#include "media/feed_binding.hpp"
#include "media/feed_numbering.hpp"
#include "media/feed_replays.hpp"
#include "media/feed_tracker.hpp"
#include "media/media_clock.hpp"
#include "wire/datagram.hpp"

namespace corvane::media {

/// What may change while a feed plays.
struct FeedSettings {
  FeedBufferRange range;
  PerLeg<wire::Ipv4> senders{};  ///< that the show names
  /// From the device's disk. Nothing is taken until there is one, and it counts only when it changes.
  std::optional<FeedBinding> recalled = FeedBinding{};

  bool operator==(const FeedSettings&) const = default;
};

/// All but the constructor is safe in real time. docs/design/media.md has the rules.
class FeedInput {
 public:
  enum class Lane : std::uint8_t { first, standby };
  enum class Content : std::uint8_t { ready, awaited, lost };

  FeedInput(const FeedSource& source, const FeedSettings& settings);

  /// It never changes.
  const FeedSource& source() const { return source_; }

  /// Fills in the packet with that stamp. False unless all that it is made from has come.
  bool read(Lane lane, SampleTime stamp, MutableBytes content) {
    return (lane == Lane::first ? first_reader_ : standby_reader_).read(stamp, content);
  }

  // For the first lane.

  /// False unless the datagram is of this feed, and from its sender.
  bool take(Leg leg, const wire::Datagram& datagram, LocalTime arrived, const MediaClock& clock);

  /// In every turn, before any packet is made.
  void advance(const MediaClock& clock);

  Duration least_buffer() const { return settings_.range.least; }

  /// Of a packet that is due. A copy from the slower leg is waited for until `patience` after that.
  Content content_of(const Cadence& cadence, PacketNumber packet, ShowTime now, Duration patience);

  /// For the standby. It keeps only what goes on from the packets that the first lane has kept.
  void take_as_standby(Leg leg, const wire::Datagram& datagram);

  /// For control.
  void configure(const FeedSettings& settings) { next_settings_.publish(settings); }

  struct Report {
    FeedStatus status;
    FeedSettings settings;  ///< under which it was made
    FeedBinding binding;
  };
  const Report& report() {
    report_.update();
    return report_.get();
  }
  FeedStatus status() { return report().status; }

 private:
  struct Packet {
    SourceFilter::Source source;
    std::uint16_t sequence = 0;
    std::uint32_t timestamp = 0;  ///< without its sender's renumbering
    std::size_t frames = 0;       ///< zero unless it is of the SDP's type, and holds whole frames
    Bytes payload;
  };

  /// What the first lane last kept from one leg. The source is zero while the standby may keep nothing.
  struct Kept {
    Shared<std::uint64_t> source;
    Relaxed<FeedBuffer::Place> place;
    Relaxed<std::size_t> frames;
    Relaxed<std::uint64_t> numbers;  ///< the sequence number above the timestamp
  };

  std::optional<Packet> open(Leg leg, const wire::Datagram& datagram) const;
  void follow(const FeedSettings& settings, ShowTime now);
  void keep(Leg leg, const Packet& packet, const FeedReplays::Packet& numbers);
  void end_run();
  static std::uint64_t key_of(SourceFilter::Source source) {
    return std::uint64_t{source.address.bits} << 32 | source.ssrc;
  }

  const FeedSource source_;
  FeedBuffer buffer_;
  FeedReader first_reader_{buffer_};
  FeedReader standby_reader_{buffer_};
  std::array<Kept, 2> kept_;  ///< by port
  Published<FeedSettings> next_settings_;
  Published<Report> report_;

  // The first lane's own.
  FeedSettings settings_{.range = {}, .recalled = std::nullopt};
  FeedTracker tracker_{buffer_};
  FeedBinder binder_;
  FeedReplays replays_;
  SourceFilter::Arrivals arrivals_;
  FeedNumbering numbering_;
  std::optional<ShowTime> misfit_heard_;
  std::optional<ShowTime> replay_heard_;
};

}  // namespace corvane::media
