// When the crew gave each mute and unmute, by a receiver's own clock. Retries and pauses bring them in any order.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/table/table.hpp"

namespace corvane::control {

/// Two requests that were given closer together than this count in the order in which they came.
inline constexpr Duration kDoubtOfDates = 20ms;

/// An age can only fall short of the truth, so every doubt makes a mute look later. An unmute overtakes a mute only if
/// its own age is exact, and then counts from the earliest that it can have been given.
class MuteDates {
 public:
  /// Takes the ages in `early`. `time` is the show time at `now`.
  void hear(const proto::EarlyMutes& early, const Table& table, LocalTime now, std::optional<ShowTime> time);

  /// The request was given no later than this. never() if that is not known.
  LocalTime latest(RequestKey request) const;
  bool is_exact(RequestKey request) const;

  /// The request has acted on these outputs.
  void note_mute(RequestKey request, const std::vector<bool>& outputs);
  void note_unmute(RequestKey request, const std::vector<bool>& outputs);

  /// Those of a mute's `outputs` that no later unmute has acted on.
  std::vector<bool> left_of_mute(RequestKey request, std::vector<bool> outputs) const;
  /// Whether a later mute has acted on any of an unmute's `outputs`.
  bool has_later_mute(RequestKey request, const std::vector<bool>& outputs) const;

 private:
  struct Date {
    LocalTime latest = LocalTime::never();
    LocalTime earliest{-LocalTime::never().ns};
    bool is_exact = false;
  };

  std::map<RequestKey, Date> dates_;
  std::map<std::size_t, LocalTime> muted_;  ///< by output
  std::map<std::size_t, LocalTime> unmuted_;
};

}  // namespace corvane::control
