#include "media/merge.hpp"

#include <bit>
#include <utility>

#include "media/renumbering.hpp"

namespace corvane::media {

std::size_t ring_packets(const Cadence& cadence, Duration wait) {
  const double remembered = seconds(kMostEarly + wait + kLateMemory) * cadence.packets_per_second();
  // The newest frame's packets all bear its stamp, and a picture's deadline is one frame later.
  return std::bit_ceil(static_cast<std::size_t>(remembered) +
                       2 * static_cast<std::size_t>(cadence.packets_per_frame()));
}

void Merge::grow(Merge& longer, PacketNumber first) {
  oldest_ = std::max({oldest_, room_for(newest_), std::min(first, newest_)});
  for (PacketNumber packet = oldest_; packet <= newest_; ++packet) longer.slot_of(packet) = history_of(packet);
  std::swap(slots_, longer.slots_);
  std::swap(mask_, longer.mask_);
}

void Merge::clear() {
  std::ranges::fill(slots_, Slot{});
  oldest_ = 0;
  newest_ = newest_on_both_ = asked_end_ = -1;
  newest_on_ = {};
}

Merge::Run Merge::run_from(PacketNumber first, PacketNumber end) const {
  if (last_run_.first == first && asked_end_ == end) return last_run_;
  asked_end_ = end;
  end = std::min<PacketNumber>(end, first + std::numeric_limits<decltype(Gap::packets)>::max());
  if (first < overflow_until_) [[unlikely]]
    end = std::min(end, first < overflow_from_ ? overflow_from_ : overflow_until_);
  const std::uint8_t dropped = overflowed_legs(first);
  const GapCause if_unseen = dropped != 0 ? GapCause::overrun : GapCause::lost;
  const auto cause_of = [if_unseen](const Slot& slot) {
    return slot.in_time ? std::nullopt : std::optional(slot.seen ? GapCause::late : if_unseen);
  };
  Run run{first, first, cause_of(history_of(first))};
  // Nearly every packet has come in time on both legs.
  std::int32_t least_ns = std::numeric_limits<std::int32_t>::max();
  for (; run.end < end && is_in_time_on_both(run.end); ++run.end)
    least_ns = std::min(least_ns, history_of(run.end).first_margin_ns);
  if (run.end > first) run.least_margin = Duration{least_ns};
  for (const Leg leg : kLegs) run.legs[leg].received = static_cast<std::uint64_t>(run.end - first);
  while (run.end < end) {
    const Slot& slot = history_of(run.end);
    if (cause_of(slot) != run.cause) break;
    // Nothing has come of the packets on either side of the ring.
    const PacketNumber next = run.end > newest_ ? end : std::clamp(room_for(newest_), run.end + 1, end);
    const auto packets = static_cast<std::uint64_t>(next - std::exchange(run.end, next));
    const auto received = static_cast<std::uint8_t>(slot.in_time | (dropped & ~slot.seen));
    for (const Leg leg : kLegs) {
      LegStats& counts = run.legs[leg];
      (received & bit(leg) ? counts.received : slot.seen & bit(leg) ? counts.late : counts.lost) += packets;
    }
    if (slot.seen) run.least_margin = std::min(run.least_margin, Duration{slot.first_margin_ns});
  }
  return last_run_ = run;
}

void Merge::note_overflow(PacketNumber first, PacketNumber end, PerLeg<bool> legs) {
  if (first > overflow_until_) {
    overflow_from_ = first;
    overflow_legs_ = 0;
  }
  overflow_until_ = end;
  for (const Leg leg : kLegs) overflow_legs_ |= legs[leg] ? bit(leg) : 0;
  asked_end_ = -1;
}

GapCause Merge::explain(PacketNumber first, GapCause cause) const {
  if (first >= moved_from_ && first < moved_until_) return GapCause::realigned;
  return cause == GapCause::lost && first <= wrong_until_ ? GapCause::wrong_stream : cause;
}

void Merge::describe_skew(RouteStats& stats) const {
  stats.skew = worst_skew_;
  if (pairs_ > 0) stats.mean_skew = total_skew_ / pairs_;
}

void Merge::reset_skew() {
  worst_skew_ = total_skew_ = {};
  pairs_ = 0;
}

}  // namespace corvane::media
