// Times a foreign sender of audio whose offset is not known, since only its pace shows that it samples at 48 kHz.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// A packet's *age* is how much later it came than its timestamp says. At 48 kHz the ages stay level, and at any other
/// rate they drift. The more a sender jitters, the longer that takes to tell. Safe in real time.
class RateWatch {
 public:
  enum class Pace : std::uint8_t {
    unproved,  ///< becomes `right` once the ages are level, or `wrong` once they drift
    right,     ///< becomes `wrong` once they drift, or `unproved` when the sender starts again
    wrong,     ///< becomes `right` once they have been level for a second
  };

  void hear(Leg leg, const wire::RtpHeader& header, ShowTime arrival);

  /// The last packet has caused a slip.
  void note_slip();

  Pace pace() const { return pace_; }

 private:
  struct Point {
    ShowTime at;
    Duration age{};
  };

  /// The range of some packets' ages.
  struct Spread {
    Duration least = Duration::max();
    Duration most = Duration::min();
    std::size_t count = 0;
    ShowTime first;

    /// True if the ages are still level with `point` among them.
    bool add(Point point);
  };

  void close_window();
  bool is_level() const;
  bool drifts(std::size_t windows_in_step) const;

  Pace pace_ = Pace::unproved;
  PerLeg<std::optional<std::uint32_t>> ssrcs_;  ///< RFC 7104 lets each leg have its own
  bool has_new_ssrc_ = false;                   ///< on one leg
  std::optional<std::uint32_t> last_timestamp_;
  ShowTime began_;
  std::int64_t samples_ = 0;  ///< from the first packet to the last
  Duration age_{};            ///< of the last packet
  Duration usual_age_{};      ///< while the pace was last level
  PerLeg<Spread> spreads_;    ///< of every packet, while the pace is unproved

  ShowTime window_began_;
  Point quickest_;  ///< of the open window. Bursts and short stalls do not move a window's quickest packet
  std::array<Point, 32> windows_;  ///< the same of the closed ones, newest first
  std::size_t closed_ = 0;
  std::size_t windows_behind_ = 0;  ///< the latest ones in a row whose age is over the usual
};

}  // namespace corvane::media
