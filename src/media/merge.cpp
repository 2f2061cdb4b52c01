#include "media/merge.hpp"

#include <bit>
#include <utility>

namespace corvane::media {

Merge::Merge(std::size_t packets)
    : slots_(std::bit_ceil(packets)), mask_(static_cast<PacketNumber>(slots_.size()) - 1) {}

void Merge::start_again(PacketNumber first) {
  std::ranges::fill(slots_, Slot{});
  newest_ = newest_on_both_ = -1;
  start(first);
}

bool Merge::has_all_before(PacketNumber end) const {
  if (unsettled_ < end && history_of(end - 1).in_time != (bit(Leg::red) | bit(Leg::blue))) return false;
  return has_all_in_time_before(end);
}

bool Merge::has_all_in_time_before(PacketNumber end) const {
  for (PacketNumber packet = unsettled_; packet < end; ++packet) {
    if (!history_of(packet).in_time) return false;
  }
  return true;
}

std::optional<Gap> Merge::settle(PacketNumber end) {
  end = std::min<PacketNumber>(end, unsettled_ + std::numeric_limits<decltype(Gap::packets)>::max());

  std::optional<Gap> gap;
  while (unsettled_ < end) {
    const Slot& slot = history_of(unsettled_);
    const std::optional<GapCause> cause = cause_of(slot);
    if (gap && cause != gap->cause) break;

    const auto packets = static_cast<std::uint32_t>(unsettled_ > newest_ ? end - unsettled_ : 1);
    count(slot, packets);
    (cause ? stats_.gaps : stats_.played) += packets;
    if (cause) {
      if (!gap) gap = Gap{.first = unsettled_, .cause = *cause};
      gap->packets += packets;
    }
    unsettled_ += packets;
  }
  return gap;
}

bool Merge::take_back(PacketNumber packet, HandOver outcome) {
  if (Slot& slot = slot_of(packet); slot.packet <= packet) {
    if (slot.packet < packet || cause_of(slot)) return false;
    slot.hand_over = outcome;
  }
  if (packet >= unsettled_ || stats_.played == 0) return false;
  --stats_.played;
  ++stats_.gaps;
  return true;
}

std::optional<Gap> Merge::first_missing(PacketNumber first, PacketNumber end) const {
  std::optional<Gap> gap;
  for (PacketNumber packet = std::max(first, unsettled_); packet < end; ++packet) {
    const std::optional<GapCause> cause = cause_of(history_of(packet));
    if (gap && cause != gap->cause) break;
    if (cause && !gap) gap = Gap{.first = packet, .cause = *cause};
    if (gap) ++gap->packets;
  }
  return gap;
}

RouteStats Merge::take_stats() {
  RouteStats stats = stats_;
  if (least_margin_ != Duration::max()) stats.margin = std::exchange(least_margin_, Duration::max());
  if (pairs_ > 0) stats.mean_skew = std::exchange(total_skew_, {}) / std::exchange(pairs_, 0);
  stats_.skew = {};
  return stats;
}

const Merge::Slot& Merge::history_of(PacketNumber packet) const {
  static constexpr Slot kNothingCame;
  const Slot& slot = slots_[static_cast<std::size_t>(packet & mask_)];
  return slot.packet == packet ? slot : kNothingCame;
}

std::optional<GapCause> Merge::cause_of(const Slot& slot) {
  if (!slot.in_time) return slot.seen ? GapCause::late : GapCause::lost;
  if (slot.hand_over == HandOver::played) return std::nullopt;
  return slot.hand_over == HandOver::muted ? GapCause::muted : GapCause::overrun;
}

void Merge::count(const Slot& slot, std::uint64_t packets) {
  for (const Leg leg : kLegs) {
    LegStats& counts = stats_.legs[leg];
    (slot.in_time & bit(leg) ? counts.received : slot.seen & bit(leg) ? counts.late : counts.lost) += packets;
  }
  if (slot.seen) least_margin_ = std::min(least_margin_, Duration{slot.first_margin_ns});
}

}  // namespace corvane::media
