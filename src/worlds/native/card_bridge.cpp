#include "worlds/native/card_bridge.hpp"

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

CardBridge::CardBridge(double card_rate, std::size_t inputs, std::size_t outputs) : card_rate_(card_rate) {
  int error = 0;
  while (inputs_.size() < inputs && error == 0) {
    inputs_.emplace_back(kInputRingBits).resampler.reset(src_new(kQuality, 1, &error));
  }
  while (outputs_.size() < outputs && error == 0) {
    Channel& output = outputs_.emplace_back(kOutputRingBits);
    output.resampler.reset(src_callback_new(pull, kQuality, 1, &error, &output));
  }
  CORVANE_ASSERT(error == 0);
}

Duration CardBridge::slack(std::size_t frames) const {
  return from_seconds(static_cast<double>(frames) / card_rate_) + kFilterSlack;
}

void CardBridge::exchange(ShowTime now, std::size_t frames, std::span<const float* const> in,
                          std::span<float* const> out) {
  if (const std::optional<ShowTime> slipped_to = loop_.take_slip()) restart(*slipped_to, frames);
  if (frames != period_ || std::abs(loop_.lag(now)) > seconds(slack(frames) - kFilterSlack / 2)) restart(now, frames);
  if (xrun_.exchange(false)) loop_.doubt();  // after any restart, which would cut its wait short
  const double ratio = loop_.pace(now, static_cast<double>(frames) / card_rate_) * media::kSampleRate / card_rate_;
  drift_ppm_ = loop_.drift_ppm();

  for (std::size_t channel = 0; channel < inputs_.size(); ++channel)
    record(inputs_[channel], {in[channel], frames}, ratio);
  for (std::size_t channel = 0; channel < outputs_.size(); ++channel) {
    SRC_STATE* resampler = outputs_[channel].resampler.get();
    src_set_ratio(resampler, 1 / ratio);  // at once, as the loop reckons, and not as a ramp
    src_callback_read(resampler, 1 / ratio, static_cast<long>(frames), out[channel]);
    horizon_ = outputs_[channel].next.n;
  }
}

void CardBridge::restart(ShowTime now, std::size_t frames) {
  if (std::exchange(period_, frames) != 0) ++jumps_;
  loop_.restart(now);
  for (Channel& input : inputs_) {
    src_reset(input.resampler.get());
    input.next = media::sample_at(now + slack(frames));
  }
  for (Channel& output : outputs_) {
    src_reset(output.resampler.get());
    output.next = media::sample_at(now);
  }
}

long CardBridge::pull(void* output, float** samples) {
  Channel& channel = *static_cast<Channel*>(output);
  for (float& sample : channel.chunk) {
    sample = static_cast<float>(channel.ring.take(channel.next).value_or(0)) / kFullScale;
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
}

}  // namespace corvane::native
