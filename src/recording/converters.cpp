#include "recording/converters.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "media/claims.hpp"
#include "media/packetiser.hpp"
#include "media/route_group.hpp"

namespace corvane::recording {
namespace {

using evidence::Outcome;
using media::kSampleBytes;

/// An input overwrites what its node has not collected within this long, and one picture's time. A sender catches up on
/// whatever can still meet its deadline, so this is more than the longest latency.
constexpr Duration kCaptureBuffer = 2100ms;

evidence::Played played(const media::Block& block, StreamId stream, const media::AudioFormat& format, Outcome outcome,
                        ShowTime now) {
  const media::Route& route = block.route;
  return {.output = route.output,
          .channels = route.channels,
          .stream = stream,
          .first_channel = route.first_channel,
          .outcome = outcome,
          .unlocked = block.unlocked,
          .samples = static_cast<std::uint32_t>(block.content.size()) /
                     static_cast<std::uint32_t>(format.channels * kSampleBytes),
          .stamp = block.stamp,
          .fire = block.fire,
          .ready = now - media::time_of(block.stamp),
          .displacement = block.displacement,
          .precedence = block.precedence,
          .delay_samples = route.delay_samples};
}

evidence::Shown shown(const media::Block& block, StreamId stream, Outcome outcome) {
  return {.output = block.route.output,
          .stream = stream,
          .outcome = outcome,
          .unlocked = block.unlocked,
          .first = block.packet,
          .stamp = block.stamp,
          .fire = block.fire,
          .displacement = block.displacement};
}

}  // namespace

inline StreamId Converters::meant_by(StreamId stream) const {
  for (const show::Meaning& meaning : meanings_) {
    if (meaning.numbered == stream) return meaning.meant;
  }
  return stream;
}

void Converters::note_test_signal(StreamId stream, TrueTime at) {
  auto* const place = std::ranges::find_if(with_test_signal_, [&](StreamId it) { return it == stream || it == 0; });
  if (place != with_test_signal_.end() && std::exchange(*place, stream) != stream)
    evidence_.write({at, evidence::Carries{stream, false}});
}

bool Converters::capture(const media::Stream& sent, media::PacketNumber packet, MutableBytes content) {
  const media::Cadence cadence(sent.format);
  const WordClock::Tick now = clock_.tick();
  const Duration age = now.reading + cadence.head_start(now.renumbering) - cadence.send_time(packet);
  if (age < 0ns || age > cadence.deadline(0, kCaptureBuffer) - ShowTime{}) return false;

  const StreamId stream = known_ || records_packets_ ? number_of(sent) : 0;
  if (known_ && !content.empty()) {
    known_->render(meant_by(stream), sent.format, packet, cadence.stamp(packet), content);
    if (media::is_foreign(stream)) note_test_signal(stream, now.at);
  } else {
    std::ranges::fill(content, 0);
  }
  if (records_packets_) evidence_.write({now.at, evidence::Captured{stream, packet}});
  return true;
}

Outcome Converters::judge(const media::Block& block, StreamId stream) {
  if (media::is_foreign(stream)) return Outcome::foreign;
  if (!known_) return Outcome::unchecked;
  return is_intact(block, stream) ? Outcome::intact : judge_feed(block, stream);
}

// It is judged with the last two frames of the block before it, so that a click between two packets counts too.
Outcome Converters::judge_feed(const media::Block& block, StreamId stream) {
  const auto* audio = std::get_if<media::AudioFormat>(&block.route.stream.format);
  if (audio == nullptr) return Outcome::wrong;
  const std::size_t frame_bytes = audio->channels * kSampleBytes;
  const media::SampleTime from = block.stamp - block.displacement.packets * audio->samples_per_packet;
  const bool follows = feed_end_.stream == stream && feed_end_.until == from;
  boost::container::static_vector<std::uint8_t, 2 * wire::kMaxDatagramPayload> joined;
  if (follows) joined.assign(feed_end_.frames.begin(), feed_end_.frames.end());
  joined.insert(joined.end(), block.content.begin(), block.content.end());
  feed_end_.stream = stream;
  feed_end_.until = from + static_cast<std::int64_t>(block.content.size() / frame_bytes);
  feed_end_.frames.assign(joined.end() - static_cast<std::ptrdiff_t>(std::min(joined.size(), 2 * frame_bytes)),
                          joined.end());
  return known_->judge_feed(meant_by(stream), {joined.data(), joined.size()});
}

bool Converters::play(const media::Block& block) {
  const bool is_recorded = records_packets_ || tapped_;
  const StreamId stream = is_recorded ? number_of(block.route.stream) : 0;
  // A lane that has fallen behind spends nothing on the content of what is too late.
  WordClock::Tick now = last_reading_ >= block.fire_time() ? clock_.tick() : WordClock::Tick{};
  Outcome content = Outcome::unchecked;
  if (now.reading < block.fire_time()) {
    if (is_recorded) content = judge(block, stream);
    now = clock_.tick();
  }
  last_reading_ = now.reading;
  const bool in_time = now.reading < block.fire_time();
  if (block.group != nullptr && !in_time) return false;  // its routes with longer delays may still be in time
  using Fate = media::Claims::Fate;
  if (block.claims && !block.claims->claim(block.packet, in_time ? Fate::played : Fate::missed)) return false;
  if (!is_recorded) return in_time;
  const Outcome outcome = in_time ? content : Outcome::late;

  if (const auto* audio = std::get_if<media::AudioFormat>(&block.route.stream.format)) {
    const evidence::Played record = played(block, stream, *audio, outcome, now.reading);
    block.group != nullptr ? record_group(block, record, now.at) : evidence_.write({now.at, record});
    const auto tap = [&](const media::Block& own) { tap_audio(own, *audio, now.at); };
    if (tapped_ && in_time) block.group != nullptr ? block.group->for_each_block(block, tap) : tap(block);
  } else {
    evidence_.write({now.at, shown(block, stream, outcome)});
    if (tapped_ && in_time) tap_video(block, std::get<media::VideoFormat>(block.route.stream.format), now.at);
  }
  return in_time;
}

// Evidence is of routes, however they were handed over.
void Converters::record_group(const media::Block& block, evidence::Played played, TrueTime at) {
  for (const media::RouteGroup::Member& member : block.group->members) {
    played.output = member.output;
    played.channels = member.channels;
    played.first_channel = member.first_channel;
    played.fire = block.fire + member.later_by;
    played.delay_samples = block.route.delay_samples + member.later_by;
    evidence_.write({at, played});
  }
}

media::SampleTime Converters::set_muted(bool muted, media::SampleTime from) {
  if (std::exchange(muted_, muted) != muted) evidence_.write({clock_.tick().at, evidence::Muted{muted, from}});
  return from;
}

void Converters::set_level(media::OutputId output, media::OutputLevel level, bool is_ramped) {
  if (output >= levels_.size()) levels_.resize(output + 1U);
  if (std::exchange(levels_[output], level) == level) return;
  const WordClock::Tick now = clock_.tick();
  constexpr auto kRamp = static_cast<std::uint32_t>(media::samples_in(media::kLevelRamp));
  const media::SampleTime from = control::whole_millisecond_after(now.reading - (is_ramped ? 0ms : 1ms));
  evidence_.write({now.at, evidence::LevelSet{output, level, from, is_ramped ? kRamp : 0}});
}

void Converters::set_tone(media::OutputId output, const media::Tone& tone) {
  const WordClock::Tick now = clock_.tick();
  evidence_.write({now.at, evidence::ToneSet{output, tone, control::whole_millisecond_after(now.reading)}});
}

bool Converters::is_intact(const media::Block& block, StreamId stream) {
  media::PacketNumber sent = block.packet;
  media::SampleTime captured = block.stamp;
  if (block.displacement.packets != 0) [[unlikely]] {
    const media::Cadence cadence(block.route.stream.format);
    sent -= block.displacement.packets;
    captured = cadence.stamp(sent) + (block.stamp - cadence.stamp(block.packet));
  }
  return known_->gives(meant_by(stream), block.route.stream.format, sent, captured, block.content);
}

void Converters::tap_audio(const media::Block& block, const media::AudioFormat& format, TrueTime at) {
  const std::size_t stride = format.channels * kSampleBytes;
  for (std::uint16_t channel = 0; channel < block.route.channels; ++channel) {
    evidence::Tapped piece{.fire = block.fire, .output = static_cast<media::OutputId>(block.route.output + channel)};
    piece.is_fallback = block.precedence == media::Precedence::fallback;
    for (std::size_t from = (block.route.first_channel + channel) * kSampleBytes; from < block.content.size();) {
      std::copy_n(&block.content[from], kSampleBytes, &piece.bytes[piece.size]);
      piece.size += kSampleBytes;
      from += stride;
      if (piece.size < piece.bytes.size() && from < block.content.size()) continue;
      evidence_.write({at, piece});
      piece.fire = piece.fire + static_cast<std::int64_t>(std::exchange(piece.size, 0) / kSampleBytes);
    }
  }
}

// Only the first picture of each second: nobody looks at more, and all of them would swamp the evidence.
void Converters::tap_video(const media::Block& block, const media::VideoFormat& format, TrueTime at) {
  const media::Cadence cadence(format);
  const media::PacketNumber position =
      block.packet - cadence.first_from({block.stamp.n / media::kSampleRate * media::kSampleRate});
  if (position >= cadence.packets_per_frame()) return;

  // A packet's segments are next to each other in the picture.
  const wire::RowSegment first = media::Raster(format).segments(static_cast<int>(position)).list[0];
  const auto pixels_before = static_cast<std::uint32_t>(first.row * format.width + first.first_pixel);
  evidence::Tapped piece{block.fire + media::samples_in(block.displacement.lag), block.route.output, format.width,
                         format.height};
  piece.offset = pixels_before / media::kGroupPixels * media::kGroupBytes;
  for (Bytes rest = block.content; !rest.empty(); rest = rest.subspan(piece.size), piece.offset += piece.size) {
    piece.size = static_cast<std::uint16_t>(std::min(rest.size(), piece.bytes.size()));
    std::copy_n(rest.begin(), piece.size, piece.bytes.begin());
    evidence_.write({at, piece});
  }
}

}  // namespace corvane::recording
