// A device's renumbering, and how recently that changed. Outputs that are silent wait for a change to settle.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/time.hpp"

namespace corvane::media {

/// How far a sender's clock may be ahead of the receiver's. Copies stamped further ahead are strays.
inline constexpr Duration kMostEarly = 250ms;

/// When one end of a route is renumbered, the other has this long to follow, though it has missed two pulses.
inline constexpr Duration kAgreement = 400ms;

/// By then every output has left its old place or is marked, and what it had handed over has fired.
inline constexpr Duration kOldPlaceLeft = kAgreement + kMostEarly + 25ms;

/// Longer than a cold start or a takeover, so that the packets of a healthy plant say nothing.
inline constexpr Duration kAdriftAfter = 800ms;

struct Renumbering {
  Duration total{};

  /// Since the last change, if that is recent, and was small enough for an output to have sounded across it.
  std::optional<Duration> age;

  /// That change came with the device's first show time. The device then knows as little of other outputs as one that
  /// had started on the new time. A packet says so only if none of its stream was sent before the change.
  bool was_at_start = false;

  /// The device has not known show time for kAdriftAfter, so it may be on another time than the rest. Or that has only
  /// just ended with a renumbering.
  bool is_adrift = false;

  /// Which time it last knew: the high 16 bits name its founding, and the rest are ignored. Zero is unknown.
  /// The packets of a sender that is adrift each tell a part, so only a run of them shows that two names are the same.
  std::uint32_t time_name = 0;
};

constexpr std::uint32_t founding_of(std::uint32_t time_name) { return time_name & 0xffff'0000; }
constexpr int first_told_bit(std::uint16_t sequence) { return sequence % 8 * 4; }
constexpr std::uint32_t told_bits(std::uint16_t sequence) { return 0xfu << first_told_bit(sequence); }

/// Whether one end has just been renumbered and the other has not. Outputs on other devices may then still be sounding
/// the stream in its old place, so an output that began in the new place would echo them.
/// The same holds if both have been, but by different amounts, so that the right shift `has_moved`.
inline bool is_unsettled(const Renumbering& sender, const Renumbering& receiver, bool has_moved) {
  if ((!sender.age || sender.was_at_start) && !receiver.age) return false;
  if (!sender.age && receiver.was_at_start) return false;
  const Duration one = sender.age.value_or(Duration::max());
  const Duration other = receiver.age.value_or(Duration::max());
  return std::min(one, other) < kOldPlaceLeft && (abs(one - other) > kAgreement || has_moved);
}

/// Whether one end alone has been renumbered, and only a moment ago. The other is about to follow, as a rule. An output
/// may then still begin in the old place, as it would have a moment before, and has left it by kOldPlaceLeft if it
/// must.
inline bool has_just_parted(const Renumbering& sender, const Renumbering& receiver) {
  constexpr Duration kMoment = 20ms;
  return sender.age.has_value() != receiver.age.has_value() && (sender.age ? *sender.age : *receiver.age) < kMoment;
}

class RenumberingTracker {
 public:
  void set(Duration total, Duration latency, LocalTime now) {
    if (!started_) started_ = now;
    if (total == total_) return;
    recent_until_ = abs(total - total_) <= kMostEarly + latency ? now + kRecent : now;
    was_at_start_ = now - *started_ < kStart;
    total_ = total;
    if (now >= adrift_from_) names_time_until_ = recent_until_ + kNaming;
  }

  void note_whether_time_is_known(bool is_known, LocalTime now) {
    adrift_from_ = is_known ? LocalTime::never() : std::min(adrift_from_, now + kAdriftAfter);
  }

  void note_time_name(std::uint32_t name) {
    if (name != 0) time_name_ = name;
  }

  Renumbering at(LocalTime now) const {
    const bool is_adrift = now >= adrift_from_ || now < names_time_until_;
    if (now >= recent_until_) return {total_, std::nullopt, false, is_adrift, time_name_};
    return {total_, kRecent - (recent_until_ - now), was_at_start_, is_adrift, time_name_};
  }

 private:
  static constexpr Duration kRecent = kOldPlaceLeft + kAgreement;
  /// A device's two legs bring it their times within this.
  static constexpr Duration kStart = 5ms;
  /// A device that was adrift names its new time for this long, once its packets have room. See FoundingWatch.
  static constexpr Duration kNaming = 100ms;

  std::uint32_t time_name_ = 0;
  std::optional<LocalTime> started_;
  bool was_at_start_ = false;
  Duration total_{};
  LocalTime adrift_from_ = LocalTime::never();
  LocalTime names_time_until_{std::numeric_limits<std::int64_t>::min()};
  LocalTime recent_until_{std::numeric_limits<std::int64_t>::min()};
};

}  // namespace corvane::media
