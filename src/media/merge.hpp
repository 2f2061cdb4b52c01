// The seamless merge of ST 2022-7: a ring, indexed by packet number, of what each leg has delivered.
//
// It holds no content. The first copy to beat its deadline is handed over at once, so there is no active leg to switch
// from and nothing to wake for at a deadline. Slots are settled later, in order, into counters and gaps.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "base/assert.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "media/receiver_actions.hpp"
#include "media/route.hpp"

namespace corvane::media {

class Merge {
 public:
  /// Remembers at least `packets` consecutive packets.
  explicit Merge(std::size_t packets);

  /// Counts from `first` on.
  void start(PacketNumber first) { unsettled_ = first; }

  /// The same, when the packets that it remembers have been renumbered. Settle those first.
  void start_again(PacketNumber first);

  /// The first packet whose fate is still open.
  PacketNumber unsettled() const { return unsettled_; }

  PacketNumber newest_on_both() const { return newest_on_both_; }

  /// What must be settled before `packet` may be offered.
  PacketNumber room_for(PacketNumber packet) const { return packet - mask_; }

  /// Takes a copy that came `margin` before its deadline, and calls `hand_over` if it is the first in time.
  template <class Play>
  void offer(PacketNumber packet, Leg leg, Duration margin, Play&& hand_over);

  /// For the next packet, and for the other leg's copy of the last.
  void prefetch() const {
    __builtin_prefetch(&slots_[static_cast<std::size_t>(newest_ & mask_)]);
    __builtin_prefetch(&slots_[static_cast<std::size_t>((newest_ + 2) & mask_)]);
  }

  /// A copy that is too far ahead to place.
  void stray(Leg leg) { ++stats_.legs[leg].strays; }

  /// Whether every open packet before `end` has come in time.
  bool has_all_in_time_before(PacketNumber end) const;

  /// The same, and the last on both legs, so that neither is behind.
  bool has_all_before(PacketNumber end) const;

  /// Settles packets before `end` until it has a whole gap to return. Its work is bounded by the ring, however long
  /// the outage. The gap's output and stream are left for the caller.
  std::optional<Gap> settle(PacketNumber end);

  /// A packet that was handed over did not sound after all. True if it has been settled as played, and so is now a gap
  /// for the caller to report. One that the ring has forgotten is taken to have been played.
  bool take_back(PacketNumber packet, HandOver outcome);

  /// The first run of open packets in [first, end) that would be a gap if it were settled now.
  std::optional<Gap> first_missing(PacketNumber first, PacketNumber end) const;

  /// Begins a new period for the worst skew and margin.
  RouteStats take_stats();

 private:
  struct Slot {
    PacketNumber packet = -1;  ///< only ever grows, so an older copy can never be taken for a newer one
    std::int32_t first_margin_ns = 0;
    std::uint8_t seen = 0;     ///< a bit for each leg
    std::uint8_t in_time = 0;  ///< likewise
    HandOver hand_over = HandOver::played;
  };

  static constexpr std::uint8_t bit(Leg leg) { return leg == Leg::red ? 1 : 2; }
  Slot& slot_of(PacketNumber packet) { return slots_[static_cast<std::size_t>(packet & mask_)]; }
  const Slot& history_of(PacketNumber packet) const;
  void measure(Slot& slot, Leg leg, Duration margin);
  static std::optional<GapCause> cause_of(const Slot& slot);
  void count(const Slot& slot, std::uint64_t packets);

  std::vector<Slot> slots_;
  PacketNumber mask_;
  PacketNumber unsettled_ = 0;
  PacketNumber newest_ = -1;
  PacketNumber newest_on_both_ = -1;
  Duration least_margin_ = Duration::max();
  Duration total_skew_{};
  std::int64_t pairs_ = 0;
  RouteStats stats_;
};

template <class Play>
void Merge::offer(PacketNumber packet, Leg leg, Duration margin, Play&& hand_over) {
  CORVANE_ASSERT(room_for(packet) <= unsettled_);
  Slot& slot = slot_of(packet);
  LegStats& counts = stats_.legs[leg];
  if (slot.packet > packet) return stray(leg);
  if (slot.packet < packet) {
    slot = {packet};
    __builtin_prefetch(&slot_of(packet + 4), 1);  // the ring is far longer than the cache remembers
    newest_ = std::max(newest_, packet);
  }
  if (slot.seen & bit(leg)) {
    ++counts.duplicates;
  } else {
    measure(slot, leg, margin);
    if (packet < unsettled_) {
      --counts.lost;
      ++counts.late;
    }
  }
  if (packet < unsettled_ || margin <= 0ns) return;
  if (!slot.in_time) slot.hand_over = hand_over();
  slot.in_time |= bit(leg);
}

inline void Merge::measure(Slot& slot, Leg leg, Duration margin) {
  constexpr Duration kMost{std::numeric_limits<std::int32_t>::max()};
  margin = std::clamp(margin, -kMost, kMost);
  if (slot.seen) {
    const Duration after_first = Duration{slot.first_margin_ns} - margin;
    const Duration skew = leg == Leg::blue ? after_first : -after_first;
    if (abs(skew) > abs(stats_.skew)) stats_.skew = skew;
    total_skew_ += skew;
    ++pairs_;
    newest_on_both_ = slot.packet;
    // A turn may deliver the later copy first.
    margin = std::max(margin, Duration{slot.first_margin_ns});
  }
  slot.first_margin_ns = static_cast<std::int32_t>(margin.count());
  slot.seen |= bit(leg);
}

}  // namespace corvane::media
