// What jumps of show time have made of the last `playback` command, at one sender.
#pragma once

#include "media/sample_time.hpp"

namespace corvane::media {

/// A command names a sample of the show time in which it was given. Files play on when that time jumps.
struct FilePlace {
  SampleTime command;            ///< its sample, or zero if there has been none
  std::int64_t jumps = 0;        ///< the samples by which show time is ahead of the command's time
  bool has_lapsed = false;       ///< it said `play` in a time that has been lost, so the files are silent
  SampleTime lapsed_at{};        ///< the show time that showed that
  std::uint32_t jump_count = 0;  ///< of those that `jumps` adds up

  bool operator==(const FilePlace&) const = default;
};

struct FileReport {
  FilePlace place;
  SampleTime now;                      ///< by the sender's show time, or zero if it has none yet
  std::int64_t held_for = 0;           ///< in samples: since the sender had both the command and a set clock
  bool is_witness = false;             ///< it heard the command as that was given, and has run ever since
  bool is_settled = false;             ///< its time has not jumped lately, so the others have had the same jumps
  std::uint32_t saved_jump_count = 0;  ///< of those that it knew from its disk
  bool is_saved = false;               ///< the place outlasts a restart, as that of a `play` does
};

/// Whether a sender's files may play.
enum class FileStanding : std::uint8_t { confirmed, unconfirmed, missed_a_jump, missed_a_command };

}  // namespace corvane::media
