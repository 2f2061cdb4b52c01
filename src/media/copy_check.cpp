#include "media/copy_check.hpp"

#include <bit>
#include <utility>

#include "media/merge.hpp"
#include "media/renumbering.hpp"

namespace corvane::media {
namespace {

constexpr Duration kDistrustLasts = 1s;
/// Longer than the pause between two pictures.
constexpr Duration kSilence = 50ms;

std::size_t packets_to_remember(const Cadence& cadence, Duration latency) {
  const double packets = seconds(kMostEarly + latency + kSettleAfter) * cadence.packets_per_second();
  return std::bit_ceil(static_cast<std::size_t>(packets) + static_cast<std::size_t>(cadence.packets_per_frame()));
}

}  // namespace

CopyCheck::CopyCheck(const Cadence& cadence, Duration latency) : entries_(packets_to_remember(cadence, latency)) {}

bool CopyCheck::agrees(Leg leg, PacketNumber packet, std::uint32_t digest, LocalTime arrived) {
  // A sender that restarts may use its packet numbers again, if it had been renumbered.
  if (arrived - std::exchange(last_copy_, arrived) > kSilence) salt_ += 0x9e37'79b9;
  const std::uint32_t key = static_cast<std::uint32_t>(packet) + salt_;
  Entry& entry = entries_[static_cast<std::size_t>(packet) & (entries_.size() - 1)];
  digest |= 1;
  if (entry.key != key) entry = {key};
  if (entry.digests[leg] == 0) entry.digests[leg] = digest;
  if (entry.digests[leg] != digest) {
    forged_at_[leg] = arrived;
    return false;
  }
  return entry.digests[other(leg)] == 0 || entry.digests[other(leg)] == digest;
}

bool CopyCheck::is_distrusted(Leg leg, LocalTime now, const PerLeg<std::optional<LocalTime>>& last_arrival) const {
  const auto is_within = [now](std::optional<LocalTime> time, Duration span) { return time && now - *time < span; };
  return is_within(forged_at_[leg], kDistrustLasts) && !is_within(forged_at_[other(leg)], kDistrustLasts) &&
         is_within(last_arrival[other(leg)], kSilence);
}

}  // namespace corvane::media
