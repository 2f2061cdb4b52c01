// Plays a WAV file by show time, as the show's transport says. A long file is read from the disk as it goes.
#pragma once

#include <optional>

#include "media/transport.hpp"
#include "recording/sound_file.hpp"

namespace corvane::native {

struct FileSchedule {
  media::SampleTime start;  ///< of the show, from which files loop
  media::Transport transport;
};

class FilePlayer {
 public:
  static Result<FilePlayer> open(const std::filesystem::path& file, std::uint16_t channels);

  /// If so, nothing plays until read_ahead() has been called, and then only while it is called every second or so.
  bool is_streamed() const { return is_streamed_; }
  Result<> read_ahead(const FileSchedule& schedule, media::SampleTime now);

  /// False if the disk has not kept up. For any threads. Safe in real time.
  bool render(const FileSchedule& schedule, media::SampleTime stamp, MutableBytes content) const;

 private:
  /// Consecutive frames of the file, or silence.
  struct Run {
    std::optional<std::int64_t> position;
    std::int64_t frames = 0;
  };

  Run run_at(const FileSchedule& schedule, media::SampleTime stamp, std::int64_t most) const;

  std::unique_ptr<recording::SoundFile> sound_;
  bool is_streamed_ = false;
};

}  // namespace corvane::native
