#include "physics/sources.hpp"

#include <algorithm>

#include "physics/feed_tones.hpp"
#include "physics/test_picture.hpp"
#include "physics/test_signal.hpp"
#include "physics/wav_loop.hpp"

namespace corvane::physics {
namespace {

Result<std::shared_ptr<const recording::Source>> source_of(const show::Stream& stream, media::SampleTime start) {
  if (const auto* video = std::get_if<media::VideoFormat>(&stream.media.format)) {
    const media::Cadence cadence(*video);
    return std::make_shared<TestPicture>(*video, cadence.first_from(start) / cadence.packets_per_frame());
  }
  const std::uint16_t channels = std::get<media::AudioFormat>(stream.media.format).channels;
  if (stream.wav.empty()) return std::make_shared<TestSignal>(channels);

  auto loop = WavLoop::load(stream.wav, channels, start);
  if (!loop) return fail("stream \"{}\": {}", stream.name, loop.error().message);
  return std::make_shared<WavLoop>(std::move(*loop));
}

}  // namespace

Result<Sources> Sources::load(const show::Show& show, std::uint32_t plant_id) {
  Sources sources(show);
  sources.plant_id_ = plant_id;
  for (const show::Stream& stream : show.streams) {
    if (stream.feed) sources.feeds_[stream.media.id] = false;
    const media::Format& format = stream.media.format;
    const auto alike = std::ranges::find_if(
        sources.kinds_, [&](const Kind& kind) { return kind.format == format && kind.wav == stream.wav; });
    sources.kind_of_.push_back(static_cast<std::uint32_t>(alike - sources.kinds_.begin()));
    if (alike != sources.kinds_.end()) continue;
    auto source = source_of(stream, media::sample_at(show.start));
    if (!source) return tl::unexpected(source.error());
    sources.kinds_.push_back({format, stream.wav, std::move(*source)});
  }
  return sources;
}

void Sources::model_feeds(const show::Show& show) {
  for (auto& [stream, is_modelled] : feeds_) is_modelled = socket_of_feed(show, show.streams[stream]).has_value();
}

evidence::Outcome Sources::judge_feed(StreamId stream, Bytes content) const {
  using enum evidence::Outcome;
  const auto feed = feeds_.find(stream);
  if (feed == feeds_.end()) return wrong;
  if (!feed->second) return foreign;
  return are_tones(std::get<media::AudioFormat>(format(stream)).channels, content) ? intact : wrong;
}

void Sources::render(StreamId stream, const media::Format& format, media::PacketNumber packet, media::SampleTime stamp,
                     MutableBytes content) const {
  if (!media::is_foreign(stream)) return render(stream, packet, stamp, content);
  if (const auto* audio = std::get_if<media::AudioFormat>(&format)) {
    return TestSignal(audio->channels).render(stream, 0, stamp, content);
  }
  constexpr std::array<std::uint8_t, media::kGroupBytes> kBlack{0x80, 0x04, 0x08, 0x00, 0x40};
  for (std::size_t at = 0; at < content.size(); ++at) content[at] = kBlack[at % kBlack.size()];
}

}  // namespace corvane::physics
