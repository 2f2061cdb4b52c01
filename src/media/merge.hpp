// The seamless merge of ST 2022-7: a ring, indexed by packet number, of what each leg has delivered of one stream.
//
// It holds no content. The first copy to beat its deadline is handed over at once, so there is no active leg to switch
// from and nothing to wake for at a deadline. Each route settles the slots later, in order, into counters and gaps.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "base/forecast.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "media/cadence.hpp"
#include "media/route.hpp"

namespace corvane::media {

/// How long after its deadline a packet is settled. A copy that comes within this makes its gap late and not lost.
inline constexpr Duration kSettleAfter = 50ms;

/// A copy at least this long after its deadline is still counted as late on its leg; a later one may be a stray.
inline constexpr Duration kLateMemory = 500ms;

/// A power of two, for the packets from the earliest that can come until kLateMemory after they have waited `wait`.
std::size_t ring_packets(const Cadence& cadence, Duration wait);

class Merge {
 public:
  /// Remembers `packets` consecutive packets, which is a power of two.
  explicit Merge(std::size_t packets) : slots_(packets), mask_(static_cast<PacketNumber>(packets) - 1) {}

  /// Takes the ring of an unused, longer merge, and leaves it its own. The packets before `first` are forgotten.
  void grow(Merge& longer, PacketNumber first);

  /// Forgets every packet, since they have been renumbered.
  void clear();

  PacketNumber newest() const { return newest_; }
  PacketNumber newest_on_both() const { return newest_on_both_; }

  /// A leg's newest copy, and how long before its deadline it came.
  struct Newest {
    PacketNumber packet = -1;
    Duration margin{};
  };
  Newest newest_on(Leg leg) const { return newest_on_[leg]; }

  /// An offer of `packet` makes it forget the packets before this.
  PacketNumber room_for(PacketNumber packet) const { return packet - mask_; }

  struct Outcome {
    bool is_stray = false;      ///< too old for the ring
    bool is_duplicate = false;  ///< its leg has brought it before
    bool is_to_play = false;    ///< it is the first in time
  };

  /// Takes a copy that came `margin` before its deadline.
  Outcome offer(PacketNumber packet, Leg leg, Duration margin);

  /// For the next packet, and for the other leg's copy of the last.
  void prefetch() const {
    __builtin_prefetch(&slots_[static_cast<std::size_t>(newest_ & mask_)]);
    __builtin_prefetch(&slots_[static_cast<std::size_t>((newest_ + 2) & mask_)]);
  }

  /// The slots from `first` to those of the next few packets.
  void forecast(Forecast& forecast, PacketNumber first) const {
    const auto from = static_cast<std::size_t>(first & mask_);
    const auto count = static_cast<std::size_t>(std::clamp<PacketNumber>(newest_ - first, 0, 64) + 5);
    forecast.will_read(&slots_[from], std::min(count, slots_.size() - from) * sizeof(Slot));
  }

  bool has_seen(PacketNumber packet) const { return history_of(packet).seen != 0; }
  bool is_in_time(PacketNumber packet) const { return history_of(packet).in_time != 0; }
  bool is_in_time_on_both(PacketNumber packet) const { return history_of(packet).in_time == kBothLegs; }

  /// Consecutive packets that all came in time, or that are all missing for one cause.
  struct Run {
    PacketNumber first = 0;
    PacketNumber end = 0;
    std::optional<GapCause> cause{};
    PerLeg<LegStats> legs{};
    Duration least_margin = Duration::max();
  };

  /// The longest run from `first` that ends by `end`. Its work is bounded by the ring, however long the outage, and the
  /// next route that asks the same gets the same answer at no cost.
  Run run_from(PacketNumber first, PacketNumber end) const;

  /// Another stream has come in place of this one, which is the cause of any loss up to `packet`.
  void note_wrong_stream(PacketNumber packet) { wrong_until_ = packet; }

  /// The packets in [first, end) were passed over when the outputs moved to their place.
  void note_move(PacketNumber first, PacketNumber end) {
    moved_from_ = first;
    moved_until_ = end;
  }

  /// A copy in [first, end) that does not come on one of `legs` may have been dropped by the device itself. It counts
  /// as received there, and its gap is an overrun.
  void note_overflow(PacketNumber first, PacketNumber end, PerLeg<bool> legs);
  bool may_have_dropped(PacketNumber packet) const { return overflowed_legs(packet) != 0; }
  bool may_have_dropped(PacketNumber packet, Leg leg) const { return (overflowed_legs(packet) & bit(leg)) != 0; }

  /// The cause to report for a gap that begins at `first`, given a wrong stream and a move.
  GapCause explain(PacketNumber first, GapCause cause) const;

  /// Fills in the skew since the last reset_skew().
  void describe_skew(RouteStats& stats) const;
  void reset_skew();

 private:
  struct Slot {
    PacketNumber packet = -1;  ///< only ever grows, so an older copy can never be taken for a newer one
    std::int32_t first_margin_ns = 0;
    std::uint8_t seen = 0;     ///< a bit for each leg
    std::uint8_t in_time = 0;  ///< likewise
  };

  static constexpr std::uint8_t kBothLegs = 3;
  static constexpr std::uint8_t bit(Leg leg) { return leg == Leg::red ? 1 : 2; }
  std::uint8_t overflowed_legs(PacketNumber packet) const {
    return packet < overflow_until_ && packet >= overflow_from_ ? overflow_legs_ : 0;
  }
  Slot& slot_of(PacketNumber packet) { return slots_[static_cast<std::size_t>(packet & mask_)]; }
  const Slot& history_of(PacketNumber packet) const {
    static constexpr Slot kNothingCame;
    const Slot& slot = slots_[static_cast<std::size_t>(packet & mask_)];
    return slot.packet == packet ? slot : kNothingCame;
  }
  void measure(Slot& slot, Leg leg, Duration margin);

  std::vector<Slot> slots_;
  PacketNumber mask_;
  PacketNumber oldest_ = 0;  ///< that survived grow()
  PacketNumber newest_ = -1;
  PacketNumber newest_on_both_ = -1;
  PerLeg<Newest> newest_on_{};
  Duration worst_skew_{};
  Duration total_skew_{};
  std::int64_t pairs_ = 0;
  mutable PacketNumber asked_end_ = -1;  ///< of `last_run_`, while that is still true
  mutable Run last_run_;
  PacketNumber wrong_until_ = std::numeric_limits<PacketNumber>::min();
  PacketNumber overflow_until_ = 0;
  PacketNumber overflow_from_ = 0;
  std::uint8_t overflow_legs_ = 0;
  PacketNumber moved_from_ = 0;
  PacketNumber moved_until_ = 0;
};

inline Merge::Outcome Merge::offer(PacketNumber packet, Leg leg, Duration margin) {
  Slot& slot = slot_of(packet);
  if (slot.packet > packet || packet < oldest_) return {.is_stray = true};
  asked_end_ = -1;
  if (slot.packet < packet) {
    slot = {packet};
    __builtin_prefetch(&slot_of(packet + 4), 1);  // the ring is far longer than the cache remembers
    newest_ = std::max(newest_, packet);
  }
  const Outcome outcome{.is_duplicate = (slot.seen & bit(leg)) != 0, .is_to_play = margin > 0ns && !slot.in_time};
  if (!outcome.is_duplicate) measure(slot, leg, margin);
  if (margin > 0ns) slot.in_time |= bit(leg);
  if (packet > newest_on_[leg].packet) newest_on_[leg] = {packet, margin};
  return outcome;
}

inline void Merge::measure(Slot& slot, Leg leg, Duration margin) {
  constexpr Duration kMost{std::numeric_limits<std::int32_t>::max()};
  margin = std::clamp(margin, -kMost, kMost);
  if (slot.seen) {
    const Duration after_first = Duration{slot.first_margin_ns} - margin;
    const Duration skew = leg == Leg::blue ? after_first : -after_first;
    if (abs(skew) > abs(worst_skew_)) worst_skew_ = skew;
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
