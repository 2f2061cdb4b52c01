// Tells a feed's old packets, which a network has sent again, from those of a sender whose timestamps have gone back.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {

/// An old packet has its sender's SSRC, a sequence number that is as far back as its timestamp, and the sound that
/// came under those numbers before. All but the constructor is safe in real time.
class FeedReplays {
 public:
  struct Sound {
    std::uint32_t timestamp = 0;  ///< as it was sent
    std::uint64_t digest = 0;

    bool operator==(const Sound&) const = default;
  };

  struct Packet {
    std::uint32_t ssrc = 0;
    std::uint16_t sequence = 0;
    std::uint32_t timestamp = 0;
    std::size_t frames = 0;
    ShowTime arrived;
    Sound sound{};
  };

  /// Whether it goes back over sound that has been sent: in the run before, or by over `most_late` in this one.
  bool is_replayed(const Packet& packet, Duration most_late) const;

  /// Whether it has a timestamp that its leg has passed by over `doubt` samples, and yet is no old packet.
  bool has_gone_back(Leg leg, const Packet& packet, std::int64_t doubt) const;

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

  bool has_new_sound(const Packet& packet) const;

  /// The last two sounds that had each sequence number, as far back as a replay is told. The later is first.
  std::vector<std::array<Sound, 2>> sounds_{std::size_t{1} << 13};
  Run run_;
  Run former_;
};

}  // namespace corvane::media
