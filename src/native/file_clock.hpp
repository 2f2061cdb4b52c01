// The time by which a sender's files play: show time as it was when the last `playback` command was given.
#pragma once

#include <optional>

#include "media/file_place.hpp"
#include "media/transport.hpp"
#include "native/sample_map.hpp"

namespace corvane::native {

/// Nothing may be heard of a jump of show time, so files keep their place until the next command. A sender that did
/// not see a jump learns of it from its disk, or from another sender. Each `count` is the present one, or zero.
class FileClock {
 public:
  /// With what an earlier life `saved`.
  explicit FileClock(const media::FilePlace& saved) : saved_(saved) {}

  void take_command(const media::Playback& command, media::SampleTime count);
  void set_map(SampleMap map, media::SampleTime count);

  /// Until the device's clock is set, its time may be nobody else's, so a jump is no jump of show time.
  void note_clock(bool is_set, media::SampleTime count);

  /// Takes another sender's place.
  void adopt(const media::FilePlace& place, media::SampleTime count);

  /// From the count to the command's time.
  SampleMap map() const { return {map_.renumbering - place_.jumps}; }
  const media::FilePlace& place() const { return place_; }

  /// Nothing while it has a time, but no set clock. A report from before that asks for the place ahead of any sound.
  std::optional<media::FileReport> report(media::SampleTime count) const;

 private:
  enum class Heard : std::uint8_t {
    without_time,  ///< from the disk, as a rule
    timely,
    untimely,  ///< far from its sample, so it is old or the device's time was wrong
  };

  bool is_before_command(media::SampleTime count) const;
  media::FilePlace place_at(media::SampleTime count) const;

  media::FilePlace saved_;
  media::FilePlace place_;
  bool plays_ = false;
  bool loops_ = true;
  Heard heard_ = Heard::without_time;
  SampleMap map_;  ///< the clock's
  bool has_time_ = false;
  bool is_provisional_ = false;
  // Counts, which are zero until the thing has happened.
  media::SampleTime commanded_at_;
  media::SampleTime set_at_;
  media::SampleTime jumped_at_;
};

}  // namespace corvane::native
