#include "recording/wav_loop.hpp"

#include <algorithm>
#include <cmath>
#include <sndfile.hh>

#include "media/packetiser.hpp"

namespace corvane::recording {
namespace {

/// Exact for files of up to 24 bits. Floating-point files may exceed full scale, and are clipped.
std::int32_t to_l24(double sample) {
  constexpr double kFullScale = 1 << 23;
  return static_cast<std::int32_t>(std::lround(std::clamp(sample * kFullScale, -kFullScale, kFullScale - 1)));
}

}  // namespace

Result<WavLoop> WavLoop::load(const std::filesystem::path& file, std::uint16_t channels, media::SampleTime start) {
  // Opening a pipe could wait for ever.
  if (std::error_code unreadable; !std::filesystem::is_regular_file(file, unreadable))
    return fail("cannot read {} as sound: there is no such file", file.string());
  SndfileHandle sound(file.string());
  if (sound.error()) return fail("cannot read {} as sound: {}", file.string(), sound.strError());
  if (sound.samplerate() != media::kSampleRate) {
    return fail("{} is at {} Hz; resample it to {} Hz", file.string(), sound.samplerate(), media::kSampleRate);
  }

  WavLoop loop;
  loop.stride_ = channels * media::kSampleBytes;
  loop.start_ = start;
  constexpr std::size_t kChunkFrames = 4096;
  const auto file_channels = static_cast<std::size_t>(sound.channels());
  std::vector<double> chunk(file_channels * kChunkFrames);
  while (const auto frames = static_cast<std::size_t>(sound.readf(chunk.data(), kChunkFrames))) {
    std::size_t at = loop.samples_.size();
    loop.samples_.resize(at + frames * loop.stride_);
    for (std::size_t i = 0; i < frames * channels; ++i, at += media::kSampleBytes) {
      const double sample = chunk[i / channels * file_channels + i % channels % file_channels];
      store_be<std::int32_t, media::kSampleBytes>(&loop.samples_[at], to_l24(sample));
    }
  }
  loop.length_ = static_cast<std::int64_t>(loop.samples_.size() / loop.stride_);
  if (loop.length_ == 0) return fail("{} holds no samples; give a file with some sound in it", file.string());
  return loop;
}

void WavLoop::render(StreamId, media::PacketNumber, media::SampleTime stamp, MutableBytes content) const {
  auto at = static_cast<std::size_t>(((stamp - start_) % length_ + length_) % length_) * stride_;
  for (; !content.empty(); at = 0) {
    const std::size_t size = std::min(content.size(), samples_.size() - at);
    std::copy_n(&samples_[at], size, content.begin());
    content = content.subspan(size);
  }
}

}  // namespace corvane::recording
