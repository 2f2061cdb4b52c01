// A sound file as a stream's content, looped on show time.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.hpp"
#include "recording/source.hpp"

namespace corvane::recording {

class WavLoop final : public Source {
 public:
  /// The file's first sample is stamped `start`. A file with fewer channels than the stream is repeated across them.
  static Result<WavLoop> load(const std::filesystem::path& file, std::uint16_t channels, media::SampleTime start);

  void render(StreamId stream, media::PacketNumber packet, media::SampleTime stamp,
              MutableBytes content) const override;

 private:
  std::vector<std::uint8_t> samples_;  ///< as they go on the wire
  std::size_t stride_ = 0;
  std::int64_t length_ = 0;
  media::SampleTime start_;
};

}  // namespace corvane::recording
