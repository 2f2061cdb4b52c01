// Records a device's outputs, on a thread of its own, for each take that the show has.
#pragma once

#include <mutex>
#include <thread>

#include "native/program_ports.hpp"
#include "recording/take_file.hpp"

namespace corvane::native {

/// It takes the samples as any program on libcorvane does, after their time, so no disk can cost the outputs any sound.
class TakeRecorder {
 public:
  explicit TakeRecorder(std::filesystem::path folder);

  ProgramPorts& ports() { return ports_; }

  // For control.
  void follow(const control::NodeSettings& settings);
  std::string trouble() const;

 private:
  void run(const std::stop_token& stop);
  Result<> record(const media::Take& take, const recording::TakeFile::Facts& facts, media::SampleTime now);
  Result<> write_until(media::SampleTime end);

  ProgramPorts ports_{ProgramPorts::User::recorder};

  mutable std::mutex mutex_;  ///< for the next three, and never held at the disk
  recording::TakeFile::Facts facts_;
  std::vector<media::Take> takes_;
  std::string trouble_;

  media::SampleTime done_from_;  ///< the start of the last take that has ended or failed
  media::SampleTime file_from_;  ///< and of the one in `file_`
  std::optional<recording::TakeFile> file_;
  media::SampleTime next_;
  std::vector<std::uint8_t> is_in_gap_;  ///< by channel
  std::jthread thread_;
};

}  // namespace corvane::native
