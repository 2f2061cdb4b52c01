// The settings that belong to an output, whatever it plays, and the edits that change them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "media/output_level.hpp"
#include "media/route.hpp"

namespace corvane::control {

/// Each is a number, and zero until it is set.
enum class Setting : std::uint8_t {
  mute,
  gain,            ///< in media::Millibels
  polarity,        ///< 1 if inverted
  lock,            ///< the output refuses edits but those of its mute, its lock and its alarms, and recalls pass it by
  silence_alarm,   ///< after so many seconds of silence in its feed
  clipping_alarm,  ///< 1 if there is one
  tone,            ///< only in an edit: it is not kept

  // These too are only in edits. Their value is a tag, by which a restore lifts no mute that came after it began.
  restore_begins,  ///< gives its tag to each output that is muted. A mute or an unmute takes the tag away
  restore_mutes,   ///< mutes and tags each output that is not muted. Only in the stored queues of 0.2.0
  restore_ends,    ///< unmutes the outputs that have its tag
};

inline constexpr std::array kSettingWords = {"mute",          "gain",           "polarity", "lock",
                                             "silence-alarm", "clipping-alarm", "tone",     "restore-begins",
                                             "restore-mutes", "restore-ends"};
inline constexpr std::size_t kKeptSettings = static_cast<std::size_t>(Setting::tone);
inline constexpr std::int32_t kLongestSilenceSeconds = 3600;

struct OutputSettings {
  std::array<std::int16_t, kKeptSettings> values{};

  std::int16_t& operator[](Setting setting) { return values[static_cast<std::size_t>(setting)]; }
  std::int16_t operator[](Setting setting) const { return values[static_cast<std::size_t>(setting)]; }
  media::OutputLevel level() const {
    return {(*this)[Setting::mute] != 0, (*this)[Setting::polarity] != 0, (*this)[Setting::gain]};
  }
  bool operator==(const OutputSettings&) const = default;
};

/// Only a lock applies to a display. The other settings pass displays by.
struct OutputEdit {
  std::string receiver;  ///< a name or a pattern
  media::OutputId output = 0;
  std::optional<std::uint16_t> channels;  ///< else all the outputs from `output` on
  Setting setting = Setting::mute;
  std::int32_t value = 0;
  media::Tone tone{};

  bool operator==(const OutputEdit&) const = default;
};

}  // namespace corvane::control
