#include "native/card_bridge.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/assert.hpp"

namespace corvane::native {
namespace {

constexpr int kQuality = SRC_SINC_MEDIUM_QUALITY;
constexpr float kFullScale = 1 << 23;

/// Half of that filter's length, a chunk, and a little for the node to wake in.
constexpr Duration kFilterSlack = 2ms;

// An input waits for its packet to be sent, and an output for the latency and the longest delay.
constexpr int kInputRingBits = 17;
constexpr int kOutputRingBits = 19;

std::uint32_t level_of(float sample) {
  if (std::isnan(sample)) return 0;
  return static_cast<std::uint32_t>(std::lrint(std::clamp(sample * kFullScale, -kFullScale, kFullScale - 1)));
}

}  // namespace

CardBridge::CardBridge(double card_rate, std::size_t period, std::size_t inputs, std::size_t outputs)
    : card_rate_(card_rate), period_(period) {
  for (std::size_t each = 0; each < inputs; ++each) add_input();
  for (std::size_t each = 0; each < outputs; ++each) add_output();
}

void CardBridge::add_input() {
  int error = 0;
  Channel& input = *(*std::find(inputs_.begin(), inputs_.end(), nullptr) = std::make_unique<Channel>(kInputRingBits));
  input.resampler.reset(src_new(kQuality, 1, &error));
  CORVANE_ASSERT(error == 0);
}

void CardBridge::add_output() {
  int error = 0;
  Channel& output =
      *(*std::find(outputs_.begin(), outputs_.end(), nullptr) = std::make_unique<Channel>(kOutputRingBits));
  output.resampler.reset(src_callback_new(pull, kQuality, 1, &error, &output));
  CORVANE_ASSERT(error == 0);
}

Duration CardBridge::wait_of(const Channel& channel) const {
  return Duration{1s} * channel.delay.load() / media::kSampleRate + period_time() + kFilterSlack;
}

std::int64_t CardBridge::take_change_of_delay(Channel& channel) {
  const std::int64_t delay = channel.delay;
  return delay - std::exchange(channel.delay_in_use, delay);
}

void CardBridge::exchange(TrueTime now, Duration ahead, std::size_t frames, std::span<const float* const> in,
                          std::span<float* const> out) {
  if (const std::optional<TrueTime> slipped_to = loop_.take_slip()) restart(*slipped_to, ahead, frames);
  const bool is_far_out = std::abs(loop_.lag(now)) > seconds(period_time() + kFilterSlack / 2) ||
                          std::abs(offset_.lag(ahead)) > seconds(kFilterSlack / 2);
  if (starts_ == 0 || frames != period_ || is_far_out) restart(now, ahead, frames);
  if (xrun_) {  // after any restart, which would cut the doubt short
    in_doubt_ = true;
    xrun_ = false;
    loop_.doubt();
  }
  in_doubt_ = loop_.is_in_doubt();
  const double span = static_cast<double>(frames) / card_rate_;
  const double ratio = (loop_.pace(now, span) + offset_.gain(ahead, span)) * media::kSampleRate / card_rate_;
  offset_.add_lag(loop_.take_correction());
  drift_ppm_ = loop_.drift_ppm() + offset_.rate_ppm();

  const double samples = ratio * static_cast<double>(frames);
  for (std::size_t channel = 0; channel < in.size(); ++channel) {
    Channel& input = *inputs_[channel];
    input.next.n -= take_change_of_delay(input);
    record(input, {in[channel], frames}, ratio * join(input, -input.delay_in_use, samples));
  }
  for (std::size_t channel = 0; channel < out.size(); ++channel) {
    Channel& output = *outputs_[channel];
    output.next.n += take_change_of_delay(output);
    output.muted.until.n = muted_until_;  // before its start, which set_muted() writes first
    output.muted.from.n = muted_from_;
    if (channel == 0 && output.begun_in != starts_ && output.begun_in != 0)
      skipped_.push({output.next, position_ + output.delay_in_use});
    const double frames_to_a_sample = 1 / (ratio * join(output, output.delay_in_use, samples));
    SRC_STATE* resampler = output.resampler.get();
    src_set_ratio(resampler, frames_to_a_sample);  // at once, as the loop reckons, and not as a ramp
    src_callback_read(resampler, frames_to_a_sample, static_cast<long>(frames), out[channel]);
    output.horizon = output.next.n;
  }
  const double whole = std::floor(fraction_ + samples);
  fraction_ += samples - whole;
  position_.n += static_cast<std::int64_t>(whole);
}

void CardBridge::set_muted(bool muted, media::SampleTime from) {
  constexpr std::int64_t kForever = std::numeric_limits<std::int64_t>::max();
  if (muted == (muted_until_ == kForever)) return;
  if (muted) muted_from_ = from.n;
  muted_until_ = muted ? kForever : from.n;
}

std::optional<media::SampleSpan> CardBridge::take_outage(media::SampleTime now) {
  media::SampleTime& told = outages_told_until_ ? *outages_told_until_ : outages_told_until_.emplace(now);
  // A card that is later than this does not catch up, but jumps.
  const media::SampleSpan overdue{horizon(0), now - media::samples_in(period_time() + kFilterSlack)};
  for (bool more = true; more;) {
    media::SampleSpan span;
    more = skipped_.pop(span);
    if (!more) span = overdue;
    span.from = std::max(span.from, told);
    if (span.from >= span.until) continue;
    told = span.until;
    return span;
  }
  return std::nullopt;
}

/// A channel begins on a whole sample. Returns by how much faster it must run through these `samples` to be level with
/// the channels that were running.
double CardBridge::join(Channel& channel, std::int64_t delay, double samples) const {
  if (std::exchange(channel.begun_in, starts_) == starts_) return 1;
  src_reset(channel.resampler.get());
  channel.next = position_ + delay;
  return 1 + fraction_ / samples;
}

void CardBridge::restart(TrueTime now, Duration ahead, std::size_t frames) {
  if (starts_++ > 0) ++jumps_;
  period_ = frames;
  // The channels begin on a whole sample, and the offset loop steers away the fraction that is left.
  const media::SampleTime nearest = media::sample_at(ShowTime{now.ns} + ahead + Duration{1s} / media::kSampleRate / 2);
  loop_.restart(now);
  offset_.restart(Duration{media::time_of(nearest).ns - now.ns});
  position_ = nearest;
  fraction_ = 0;
}

long CardBridge::pull(void* output, float** samples) {
  Channel& channel = *static_cast<Channel*>(output);
  for (float& sample : channel.chunk) {
    sample = static_cast<float>(channel.ring.take(channel.next).value_or(0)) / kFullScale;
    if (channel.next >= channel.muted.from && channel.next < channel.muted.until) sample = 0;
    ++channel.next.n;
  }
  *samples = channel.chunk.data();
  return static_cast<long>(channel.chunk.size());
}

void CardBridge::record(Channel& input, std::span<const float> frames, double ratio) {
  src_set_ratio(input.resampler.get(), ratio);
  SRC_DATA data{
      .data_out = input.chunk.data(), .output_frames = static_cast<long>(input.chunk.size()), .src_ratio = ratio};
  do {
    data.data_in = frames.data();
    data.input_frames = static_cast<long>(frames.size());
    if (src_process(input.resampler.get(), &data) != 0) return;
    frames = frames.subspan(data.input_frames_used);
    for (const float sample : std::span(input.chunk).first(data.output_frames_gen)) {
      input.ring.put(input.next, level_of(sample));
      ++input.next.n;
    }
  } while (data.output_frames_gen == data.output_frames);
  input.horizon = input.next.n;
}

}  // namespace corvane::native
