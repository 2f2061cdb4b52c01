// Tells a feed's old packets, which a network has sent again, from those of a sender whose timestamps have gone back.
#pragma once

#include <optional>

#include "base/ids.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {

/// An old packet has its sender's SSRC, and a sequence number that is as far back as its timestamp. Safe in real time.
class FeedReplays {
 public:
  struct Packet {
    std::uint32_t ssrc = 0;
    std::uint16_t sequence = 0;
    std::uint32_t timestamp = 0;
    std::size_t frames = 0;
    ShowTime arrived;
  };

  /// Whether it goes back over sound that has been sent: in the run before, or by over `most_late` in this one.
  bool is_replayed(const Packet& packet, Duration most_late) const;

  /// Whether it has a timestamp that its leg has passed, and yet is no old packet.
  bool has_gone_back(Leg leg, const Packet& packet) const;

  void begin_run();
  void note_kept(Leg leg, const Packet& packet);

 private:
  struct Run {
    PerLeg<std::optional<Packet>> newest;
    std::size_t fewest_frames = SIZE_MAX;
    std::size_t most_frames = 0;

    bool is_older(Leg leg, const Packet& packet) const;
    bool is_replayed(Leg leg, const Packet& packet, Duration least_age) const;
  };

  Run run_;
  Run former_;
};

}  // namespace corvane::media
