#include "physics/sources.hpp"

#include "physics/test_picture.hpp"
#include "physics/test_signal.hpp"
#include "physics/wav_loop.hpp"

namespace corvane::physics {
namespace {

Result<std::shared_ptr<const Source>> source_of(const show::Stream& stream, media::SampleTime start) {
  if (const auto* video = std::get_if<media::VideoFormat>(&stream.media.format)) {
    const media::Cadence cadence(*video);
    return std::make_shared<TestPicture>(stream.media.id, *video,
                                         cadence.first_from(start) / cadence.packets_per_frame());
  }
  const std::uint16_t channels = std::get<media::AudioFormat>(stream.media.format).channels;
  if (stream.wav.empty()) return std::make_shared<TestSignal>(stream.media.id, channels);

  auto loop = WavLoop::load(stream.wav, channels, start);
  if (!loop) return fail("stream \"{}\": {}", stream.name, loop.error().message);
  return std::make_shared<WavLoop>(std::move(*loop));
}

}  // namespace

Result<Sources> Sources::load(const show::Show& show) {
  Sources sources;
  for (const show::Stream& stream : show.streams) {
    auto source = source_of(stream, media::sample_at(show.start));
    if (!source) return tl::unexpected(source.error());
    sources.sources_.push_back(std::move(*source));
    sources.cadences_.emplace_back(stream.media.format);
  }
  return sources;
}

}  // namespace corvane::physics
