// Compares the copies of each packet of a stream, which differ only if one of them is forged.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/forecast.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "media/cadence.hpp"

namespace corvane::media {

/// When the two legs differ, nothing says which is right. But a leg that brings two different copies has a forger on
/// it. Safe in real time, once it is made.
class CopyCheck {
 public:
  CopyCheck(const Cadence& cadence, Duration latency);

  /// False if an earlier copy of `packet` had other content.
  bool agrees(Leg leg, PacketNumber packet, std::uint32_t digest, LocalTime arrived);

  /// Whether `leg` has lately had a forger, while the other leg has had none and still brings packets.
  bool is_distrusted(Leg leg, LocalTime now, const PerLeg<std::optional<LocalTime>>& last_arrival) const;

  void forecast(Forecast& forecast, PacketNumber packet) const {
    forecast.will_read(&entries_[static_cast<std::size_t>(packet) & (entries_.size() - 1)], 2 * sizeof(Entry));
  }

 private:
  struct Entry {
    std::uint32_t key = 0;            ///< the packet's number plus the salt
    PerLeg<std::uint32_t> digests{};  ///< of each leg's first copy, or zero
  };

  std::vector<Entry> entries_;
  std::uint32_t salt_ = 0;  ///< changes after a silence on both legs, so that every entry is forgotten
  LocalTime last_copy_;
  PerLeg<std::optional<LocalTime>> forged_at_;
};

}  // namespace corvane::media
