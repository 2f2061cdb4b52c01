#include "native/program_inputs.hpp"

#include <algorithm>
#include <map>

#include "media/packetiser.hpp"

namespace corvane::native {
namespace {

using media::kSampleRate;

constexpr int kRingBits = 17;  // the longest latency, and what may be written ahead
constexpr std::int64_t kRingSamples = 1 << kRingBits;
constexpr std::int64_t kPicturesAhead = 3;

bool is_same(const media::Stream& one, const media::Stream& other) {
  return one.uid == other.uid && one.birth == other.birth && one.format == other.format;
}

}  // namespace

ProgramInput::ProgramInput(control::Source source) : source_(std::move(source)) {
  if (const auto* audio = std::get_if<media::AudioFormat>(&source_.stream.format)) {
    while (channels_.size() < audio->channels) channels_.emplace_back(kRingBits);
  } else {
    pictures_ = std::make_unique<PictureRing>();
  }
}

ProgramInput::Written ProgramInput::begin(media::SampleSpan span, std::int64_t most_ahead, media::SampleTime now) {
  if (span.until > now + most_ahead) return Written::too_early;
  const bool has_clock_gone_back = written_until_ > now.n + most_ahead;
  if (span.from < now - kSampleRate || (span.from.n < written_until_ && !has_clock_gone_back)) return Written::too_late;
  // What the program has left out must not sound as what the ring held before.
  const std::int64_t left_out =
      has_clock_gone_back ? kRingSamples : std::min(span.from.n - written_until_, kRingSamples);
  for (SoundRing& channel : channels_) {
    for (media::SampleTime sample = span.from - left_out; sample < span.from; ++sample.n) channel.take(sample);
  }
  return Written::done;
}

ProgramInput::Written ProgramInput::write_audio(media::SampleTime from, std::span<const std::int32_t> samples,
                                                media::SampleTime now, SampleMap map) {
  if (channels_.empty()) return Written::invalid;
  media::SampleTime first = map.count(from);
  const media::SampleTime end = first + static_cast<std::int64_t>(samples.size() / channels_.size());
  // Show time has jumped over the first of these frames. The program is not at fault, and the rest can sound.
  if (const media::SampleTime last{written_until_}; first < last && last < end && from >= written_by_.show_time(last)) {
    samples = samples.subspan((last - first) * channels_.size());
    first = last;
  }
  if (const Written refusal = begin({first, end}, kSampleRate / 2, now); refusal != Written::done) return refusal;
  for (std::size_t channel = 0; channel < channels_.size(); ++channel) {
    SoundRing& ring = channels_[channel];
    media::SampleTime sample = first;
    for (std::size_t at = channel; sample < end; at += channels_.size(), ++sample.n) {
      ring.put(sample, static_cast<std::uint32_t>(samples[at]) >> 8);
    }
  }
  written_by_ = map;
  written_at_ = now.n;
  written_until_ = end.n;
  return Written::done;
}

ProgramInput::Written ProgramInput::write_picture(media::SampleTime captured, Bytes pixels, media::SampleTime now,
                                                  SampleMap map) {
  if (!pictures_) return Written::invalid;
  const auto& format = std::get<media::VideoFormat>(source_.stream.format);
  const media::Cadence cadence(format);
  const Duration renumbering = map.renumbering / 48 * 1ms;
  const media::PacketNumber in_show_time = cadence.first_from(captured);
  const media::PacketNumber first = std::max<media::PacketNumber>(in_show_time + cadence.packets_in(-renumbering), 0);
  const media::SampleTime stamp = cadence.stamp(first);
  const std::int64_t most_ahead = kPicturesAhead * cadence.playout_offset({}) + 1;
  now = now + media::samples_in(cadence.head_start(renumbering));
  if (const Written refusal = begin({stamp, stamp + 1}, most_ahead, now); refusal != Written::done) return refusal;
  const auto picture = PictureRing::picture_of(format, first, stamp);
  if (!picture || cadence.stamp(in_show_time) != captured || picture->bytes() != pixels.size()) return Written::invalid;
  for (int position = 0; position < cadence.packets_per_frame(); ++position) {
    const auto [offset, size] = PictureRing::offset_and_size(format, position);
    pictures_->put(*picture, position, pixels.subspan(offset, size));
  }
  if (format.pacing == media::Pacing::even)
    note_lateness(media::time_of(now) - media::time_of(stamp), cadence.deadline(0, 0ns) - ShowTime{});
  written_until_ = stamp.n + 1;
  return Written::done;
}

// It follows the latest of the recent pictures. Each fall speeds the stream up, so it falls slowly. But the pictures
// that a stall has held up go as a backlog, or the stream would keep that delay for many seconds.
void ProgramInput::note_lateness(Duration lateness, Duration frame) {
  lateness_ = std::max(0ns, std::clamp(lateness_.load() - frame / 50, lateness, lateness + frame));
}

ProgramInput::Captured ProgramInput::capture(media::PacketNumber packet, MutableBytes content) {
  const media::Cadence cadence(source_.stream.format);
  const media::SampleTime stamp = cadence.stamp(packet);
  const media::SampleTime next = cadence.stamp(packet + 1);
  if (std::max<std::int64_t>(written_until_, padded_until_) < (pictures_ ? stamp + 1 : next).n)
    return Captured::awaited;
  if (next.n > captured_until_) captured_until_.store(next.n, std::memory_order_relaxed);
  if (!pictures_) return capture_sound(stamp, content) ? Captured::done : Captured::lost;
  const auto picture = PictureRing::picture_of(std::get<media::VideoFormat>(source_.stream.format), packet, stamp);
  const auto position = static_cast<int>(packet % cadence.packets_per_frame());
  return picture && pictures_->get(*picture, position, content) ? Captured::done : Captured::lost;
}

bool ProgramInput::capture_sound(media::SampleTime stamp, MutableBytes content) {
  if (stamp.n < written_until_ - kRingSamples) return false;
  // The program was only late, so the padding has taken the place of sound. A missing packet makes that a reported gap.
  if (stamp.n == padded_until_ && channels_.front().peek(stamp - 1)) return false;
  bool has_sound = false;
  for (std::size_t at = 0; at < content.size(); ++stamp.n) {
    for (SoundRing& channel : channels_) {
      const std::optional<std::int32_t> level = channel.peek(stamp);
      has_sound |= level.has_value();
      store_be<std::int32_t, media::kSampleBytes>(&content[at], level.value_or(0));
      at += media::kSampleBytes;
    }
  }
  return has_sound;
}

void ProgramInput::pad_if_overdue(media::PacketNumber packet, media::SampleTime now, std::int64_t patience) {
  const media::Cadence cadence(source_.stream.format);
  const std::int64_t stamp = cadence.stamp(packet).n;
  const std::int64_t next = cadence.stamp(packet + 1).n;
  const std::int64_t end = written_until_;
  if (!pictures_ && stamp < end && end < next && now.n >= std::max<std::int64_t>(stamp, written_at_) + patience)
    padded_until_ = next;
}

bool ProgramInput::finish(media::SampleTime now) {
  const media::Cadence cadence(source_.stream.format);
  if (!pictures_) padded_until_ = cadence.stamp(cadence.first_from({written_until_})).n;
  return captured_until_ >= written_until_ || !is_fed(now);
}

bool ProgramInput::is_fed(media::SampleTime now) const { return written_until_ > now.n - 2 * kSampleRate; }

void ProgramInputs::follow(const std::vector<control::Input>& inputs) {
  std::map<std::size_t, std::string> wanted;  // names, by the number of their input
  for (const control::Input& input : inputs) {
    if (!input.is_from_converter()) continue;
    const auto all = inputs_.all();
    const auto known =
        std::ranges::find_if(all, [&](const auto& it) { return is_same(it->source().stream, input.source.stream); });
    if (known != all.end() || inputs_.add(std::make_unique<ProgramInput>(input.source)))
      wanted[known - all.begin()] = input.source.name;
  }
  for (std::size_t number = 0; const auto& input : inputs_.all()) input->is_current = wanted.contains(number++);
  for (const auto& name : names_.all()) {
    name->is_current = wanted.contains(name->number) && wanted[name->number] == name->text;
    if (name->is_current) wanted.erase(name->number);
  }
  for (const auto& [number, name] : wanted) names_.add(std::make_unique<Name>(name, number));
}

std::optional<std::size_t> ProgramInputs::number_of(std::string_view name) const {
  for (const auto& each : names_.all()) {
    if (each->is_current && each->text == name) return each->number;
  }
  return std::nullopt;
}

ProgramInput* ProgramInputs::at(std::size_t number) const {
  const auto all = inputs_.all();
  return number < all.size() && all[number]->is_current ? all[number].get() : nullptr;
}

ProgramInput* ProgramInputs::find(const media::Stream& stream) const {
  for (const auto& input : inputs_.all()) {
    if (is_same(input->source().stream, stream) && input->is_current) return input.get();
  }
  return nullptr;
}

bool ProgramInputs::finish(media::SampleTime now) const {
  return std::ranges::count_if(inputs_.all(), [&](const auto& it) { return it->is_current && !it->finish(now); }) == 0;
}

bool ProgramInputs::are_all_fed(media::SampleTime now) const {
  return std::ranges::all_of(inputs_.all(), [&](const auto& it) { return !it->is_current || it->is_fed(now); });
}

}  // namespace corvane::native
