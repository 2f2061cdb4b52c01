// A sound file as a stream's content, looped on show time.
#pragma once

#include "recording/sound_file.hpp"
#include "recording/source.hpp"

namespace corvane::physics {

class WavLoop final : public recording::Source {
 public:
  /// The file's first sample is stamped `start`.
  static Result<WavLoop> load(const std::filesystem::path& file, std::uint16_t channels, media::SampleTime start) {
    return recording::SoundFile::open(file, channels).and_then([&](std::unique_ptr<recording::SoundFile> sound) {
      return sound->load_all().map([&] { return WavLoop(std::move(sound), start); });
    });
  }

  void render(StreamId /*stream*/, media::PacketNumber /*packet*/, media::SampleTime stamp,
              MutableBytes content) const override {
    sound_->read(stamp - start_, content);
  }

 private:
  WavLoop(std::unique_ptr<recording::SoundFile> sound, media::SampleTime start)
      : sound_(std::move(sound)), start_(start) {}

  std::shared_ptr<const recording::SoundFile> sound_;
  media::SampleTime start_;
};

}  // namespace corvane::physics
