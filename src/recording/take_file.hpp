// One take on disk: a Broadcast WAV, which becomes RF64 past 4 GiB, and beside it a list of its gaps.
#pragma once

#include <filesystem>
#include <fstream>
#include <sndfile.hh>
#include <span>

#include "base/result.hpp"
#include "media/transport.hpp"

namespace corvane::recording {

class TakeFile {
 public:
  struct Facts {
    std::filesystem::path folder;
    std::string device;
    std::size_t channels = 0;
    std::int16_t time_zone_minutes = 0;
    std::chrono::seconds utc_offset{};  ///< by which show time is ahead of UTC
  };

  /// Its first frame is the sample `first`. No file is overwritten: the take goes on in one with a higher part.
  static Result<TakeFile> create(const Facts& facts, const media::Take& take, media::SampleTime first);

  /// Notes that a channel's gap begins or ends at `sample`.
  void mark(media::SampleTime sample, std::size_t channel, bool is_gap);

  /// Takes interleaved frames, in the top 24 bits. Afterwards both files are whole, so a kill leaves them readable.
  Result<> append(std::span<const std::int32_t> samples);

  /// Both files, and their folder.
  std::vector<std::filesystem::path> paths() const { return {path_, gaps_path(), path_.parent_path()}; }

 private:
  std::filesystem::path gaps_path() const { return std::filesystem::path(path_).replace_extension("gaps.csv"); }

  std::filesystem::path path_;
  SndfileHandle wav_;
  std::ofstream gaps_;
  media::SampleTime first_;
};

}  // namespace corvane::recording
