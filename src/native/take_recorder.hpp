// Records a device's outputs, on a thread of its own, for each take that the show has.
#pragma once

#include <mutex>
#include <thread>

#include "base/inheriting_mutex.hpp"
#include "control/telemetry.hpp"
#include "native/program_ports.hpp"
#include "native/take_schedule.hpp"
#include "os/file_syncer.hpp"
#include "recording/take_file.hpp"

namespace corvane::native {

/// It takes the samples as any program on libcorvane does, after their time, so no disk can cost the outputs any sound.
class TakeRecorder {
 public:
  explicit TakeRecorder(std::filesystem::path folder);

  ProgramPorts& ports() { return ports_; }

  // For control.
  void follow(const control::NodeSettings& settings);
  /// The box has no place in the show, so its take ends.
  void stand_by();
  /// In each turn. Show time is ahead of UTC by `utc_offset`.
  void attend(std::chrono::seconds utc_offset);
  control::RecorderTrouble trouble() const;

 private:
  void run(const std::stop_token& stop);
  bool record_some(media::SampleTime latest);
  Result<> record(const TakeSchedule::Part& part, recording::TakeFile::Facts facts, media::SampleTime end);
  Result<> write_until(media::SampleTime end, const media::Take& take);
  void note_loss(const std::string& loss);
  void close_file();

  ProgramPorts ports_{ProgramPorts::User::recorder};
  FileSyncer syncer_;

  mutable InheritingMutex mutex_;  ///< for the next two, and never held at the disk
  recording::TakeFile::Facts facts_;
  TakeSchedule schedule_;

  std::atomic<TrueTime> at_disk_since_ = TrueTime::never();
  std::optional<recording::TakeFile> file_;
  SampleMap file_map_;
  media::SampleTime next_;
  std::vector<std::uint8_t> is_in_gap_;  ///< by channel
  std::jthread thread_;
};

}  // namespace corvane::native
