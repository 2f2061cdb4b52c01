// Gives each of a feed's packets its place among the samples, and checks that it has the format of the SDP.
#pragma once

#include <array>
#include <optional>

#include "base/ids.hpp"
#include "media/sample_time.hpp"
#include "media/source_filter.hpp"

namespace corvane::media {

/// A packet must last until the next one's timestamp: other channels or bits than the SDP's would be loud noise.
/// But a sender that plays a file may round its timestamps to a millisecond, and one with a live input may take them
/// from another clock. Once their errors have been seen to cancel, its packets are laid end to end. Safe in real time.
class FeedNumbering {
 public:
  /// In samples, of one timestamp and of their sum. Another format exceeds it within a few packets.
  static constexpr std::int32_t kMostError = samples_in(2ms);

  struct Packet {
    SourceFilter::Source source;
    std::uint16_t sequence = 0;
    std::uint32_t timestamp = 0;
    std::size_t frames = 0;
  };

  struct Span {
    std::uint32_t first = 0;
    std::size_t frames = 0;
  };

  struct Verdict {
    std::optional<std::uint32_t> place;  ///< nothing while the format is in doubt
    Span spoilt{};                       ///< of what was placed before, and must not be played
  };

  Verdict judge(Leg leg, const Packet& packet);

  /// Within the rounding, of a packet that has not been judged.
  std::uint32_t likely_place(std::uint32_t timestamp) const { return timestamp + offset_; }

  /// Whether each packet's place is its timestamp.
  bool is_exact() const { return offset_ == 0 && !legs_.red.is_inexact() && !legs_.blue.is_inexact(); }
  bool is_rounding() const { return legs_.red.is_rounding || legs_.blue.is_rounding; }

 private:
  struct Placed {
    Packet packet;
    std::uint32_t place = 0;
    bool is_overlapped = false;  ///< by the packet before, which came later

    Span spoilt() const { return {place, is_overlapped ? 1U : 0U}; }
    std::uint32_t end() const { return static_cast<std::uint32_t>(place + packet.frames); }
  };

  struct LegState {
    std::optional<Packet> last;
    std::uint32_t end = 0;  ///< of the place of the last that had one
    bool is_right = false;
    bool is_rounding = false;
    double error = 0;                                 ///< of the timestamps, summed. It fades
    std::size_t frames_in_doubt = 0;                  ///< since a timestamp was last exact
    std::optional<std::size_t> frames_since_inexact;  ///< while the sum has stayed in bounds
    std::size_t frames_exact = 0;                     ///< since a timestamp was last inexact
    bool has_leapt = false;                           ///< lately, a timestamp was beyond the end of the packet before
    bool has_lagged = false;                          ///< or short of it

    bool is_inexact() const { return has_leapt || has_lagged; }
  };

  static bool follows(LegState& leg, const Packet& last, const Packet& packet);
  Placed* neighbour(const Packet& packet, int steps);
  Verdict place(const Packet& packet, const Packet& last, const LegState& leg);

  PerLeg<LegState> legs_;
  std::array<Placed, 256> recent_{};  ///< by sequence number, from either leg
  std::uint32_t offset_ = 0;          ///< of the newest packet's place from its timestamp
};

}  // namespace corvane::media
