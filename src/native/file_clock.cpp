#include "native/file_clock.hpp"

#include <cstdlib>
#include <utility>

namespace corvane::native {
namespace {

using media::SampleTime;

/// A device that hears the controller again has the plant's time within this.
constexpr std::int64_t kTimeToJoin = media::samples_in(10s);

/// By then every sender has had the same jump, and the leader has no report from before it.
constexpr std::int64_t kSettling = media::samples_in(5s);

}  // namespace

void FileClock::take_command(const media::Playback& command, SampleTime count) {
  plays_ = command.mode == media::Playback::Mode::play;
  loops_ = command.mode == media::Playback::Mode::loop;
  place_ = command.from == saved_.command ? saved_ : media::FilePlace{command.from};
  commanded_at_ = count;
  const bool is_timely = count != SampleTime{} && std::abs(command.from - map_.show_time(count)) < media::kSampleRate;
  heard_ = !has_time_ ? Heard::without_time : is_timely ? Heard::timely : Heard::untimely;
}

bool FileClock::is_before_command(SampleTime count) const {
  return count != SampleTime{} && media::has_time_gone_back(place_.command, map().show_time(count));
}

media::FilePlace FileClock::place_at(SampleTime count) const {
  if (!plays_ || !is_before_command(count)) return place_;
  const SampleTime now = map_.show_time(count);
  return {place_.command, place_.jumps, true, place_.has_lapsed ? std::min(place_.lapsed_at, now) : now,
          place_.jump_count};
}

void FileClock::set_map(SampleMap map, SampleTime count) {
  has_time_ = true;
  if (commanded_at_ == SampleTime{}) commanded_at_ = count;
  if (map == map_) return;
  const bool was_wrong = (is_provisional_ && heard_ != Heard::timely) || is_before_command(count) ||
                         (heard_ == Heard::untimely && count < commanded_at_ + kTimeToJoin);
  if (loops_ || !was_wrong) {
    place_.jumps += map.renumbering - map_.renumbering;
    ++place_.jump_count;
  }
  map_ = map;
  if (!is_provisional_) jumped_at_ = count;
}

void FileClock::note_clock(bool is_set, SampleTime count) {
  is_provisional_ = !is_set;
  if (!is_set) return;
  if (set_at_ == SampleTime{}) set_at_ = count;
  if (heard_ == Heard::without_time) place_ = place_at(count);
}

void FileClock::adopt(const media::FilePlace& place, SampleTime count) {
  const bool has_just_jumped = jumped_at_ != SampleTime{} && count < jumped_at_ + kSettling;
  if (place.command != place_.command || heard_ == Heard::timely || has_just_jumped) return;
  place_ = place;
  saved_ = {};
  heard_ = Heard::without_time;
}

std::optional<media::FileReport> FileClock::report(SampleTime count) const {
  const std::uint32_t saved_jump_count = saved_.command == place_.command ? saved_.jump_count : 0;
  if (count == SampleTime{})
    return media::FileReport{.place = place_, .now = {}, .saved_jump_count = saved_jump_count, .is_saved = plays_};
  if (set_at_ == SampleTime{}) return std::nullopt;
  return media::FileReport{.place = place_at(count),
                           .now = map_.show_time(count),
                           .held_for = count - std::max(set_at_, commanded_at_),
                           .is_witness = heard_ == Heard::timely,
                           .is_settled = count >= jumped_at_ + kSettling,
                           .saved_jump_count = saved_jump_count,
                           .is_saved = plays_};
}

}  // namespace corvane::native
