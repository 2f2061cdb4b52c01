#include "media/packetiser.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/overloaded.hpp"
#include "wire/raw_video.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

namespace {

constexpr std::chrono::milliseconds kLongestRenumbering = 24h * 365 * 97;

/// Added to the age of a renumbering that was_at_start. It is the highest bit.
constexpr Duration kAtStart = 1ms * (1 << 23);

/// In a sender's first packet of video, whose marker has another meaning.
constexpr wire::RtpElement kFirstPacket{.id = 14, .size = 1};

}  // namespace

std::uint32_t ssrc_of(const Stream& stream) {
  using Numbers = std::array<std::uint32_t, 4>;
  const Numbers numbers =
      std::visit(Overloaded{[](const AudioFormat& audio) {
                              return Numbers{audio.channels, audio.samples_per_packet};
                            },
                            [](const VideoFormat& video) {
                              return Numbers{video.width, video.height, video.rate_numerator, video.rate_denominator};
                            }},
                 stream.format);
  std::uint32_t digest = stream.sender;
  for (const std::uint32_t number : numbers) digest = (digest ^ number) * 0x0100'0193;  // FNV-1a's prime
  return digest ^ stream.uid;
}

AudioFormat audio_format(std::uint16_t channels) {
  constexpr int kMostSamplesInPacket = 8 * 48;
  AudioFormat format{channels};
  while (format.samples_per_packet > 6 && channels * format.samples_per_packet > kMostSamplesInPacket) {
    format.samples_per_packet /= 2;
  }
  return format;
}

Packetiser::Packetiser(const Stream& stream) : cadence_(stream.format), ssrc_(ssrc_of(stream) ^ stream.ssrc_salt) {
  if (const auto* audio = std::get_if<AudioFormat>(&stream.format)) {
    audio_bytes_ = kSampleBytes * audio->channels * audio->samples_per_packet;
  } else {
    raster_.emplace(std::get<VideoFormat>(stream.format));
  }
}

std::size_t Packetiser::largest_packet() const {
  if (!raster_) return wire::kRtpHeaderSize + audio_bytes_;
  const wire::RowSegments first = raster_->segments(0);
  return wire::kRtpHeaderSize + first.header_bytes() + first.pixel_bytes();
}

Packetiser::Blank Packetiser::begin(PacketNumber packet, MutableBytes buffer, const Renumbering& renumbering,
                                    const SenderInfo& info) const {
  CORVANE_ASSERT(buffer.size() >= wire::kRtpHeaderSize + audio_bytes_);
  const Place place = cadence_.place_of(packet, renumbering.total);
  const PacketNumber sequence = packet + info.sequence_offset;
  MutableBytes payload = wire::write_rtp({.marker = raster_ ? place.position == raster_->packets() - 1 : info.is_first,
                                          .payload_type = raster_ ? kVideoPayloadType : kAudioPayloadType,
                                          .sequence = static_cast<std::uint16_t>(sequence),
                                          .timestamp = place.timestamp,
                                          .ssrc = ssrc_ ^ info.plant_id},
                                         buffer);
  const bool says_first = raster_ && info.is_first && !renumbering.age;  // there may not be room for both
  if (renumbering.total != 0ns || renumbering.age || renumbering.is_adrift || says_first || !info.is_plain())
      [[unlikely]] {
    SenderInfo said = info;
    if (says_first) said.elements.add(kFirstPacket);
    Renumbering told = renumbering;
    if (told.age && told.was_at_start) *told.age += kAtStart;
    payload = write_info(said, told, static_cast<std::uint64_t>(packet), wire::kMaxDatagramPayload - largest_packet(),
                         buffer);
  }
  const MutableBytes content = raster_ ? wire::write_raw_video(static_cast<std::uint16_t>(sequence >> 16),
                                                               raster_->segments(place.position), payload)
                                       : payload.first(audio_bytes_);
  return {{buffer.data(), content.data() + content.size()}, content};
}

std::optional<Packetiser::Opened> Packetiser::open(Bytes packet) const {
  const auto rtp = wire::parse_rtp(packet);
  if (!rtp) return std::nullopt;
  Renumbering renumbering;
  if (!rtp->extension.empty()) [[unlikely]] {
    const std::chrono::milliseconds total = wire::renumbering_of(*rtp);
    if (abs(total) > kLongestRenumbering) return std::nullopt;
    renumbering = {.total = total, .age = wire::renumbering_age_of(*rtp), .is_adrift = says_adrift(rtp->extension)};
    if (renumbering.is_adrift) renumbering.time_name = time_name_in(rtp->extension, rtp->header.sequence);
    renumbering.was_at_start = renumbering.age >= kAtStart;
    if (renumbering.was_at_start) *renumbering.age -= kAtStart;
  }
  if (!raster_) {
    if (rtp->payload.size() != audio_bytes_) return std::nullopt;
    return Opened{{rtp->header.timestamp}, rtp->payload,       rtp->header.ssrc, rtp->header.sequence, renumbering,
                  rtp->extension,          !rtp->header.marker};
  }
  const auto video = wire::parse_raw_video(rtp->payload);
  const auto position = video ? raster_->position_of(video->segments) : std::nullopt;
  if (!position) return std::nullopt;
  return Opened{{rtp->header.timestamp, static_cast<std::uint16_t>(*position)},
                video->pixels,
                rtp->header.ssrc,
                rtp->header.sequence,
                renumbering,
                rtp->extension,
                wire::find_element(rtp->extension, kFirstPacket).empty()};
}

}  // namespace corvane::media
