#include "native/card_bridge.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace corvane::native {
namespace {

constexpr float kFullScale = 1 << 23;

/// A card that is a period and this much out of step jumps.
constexpr Duration kMostLag = 1ms;

/// An output with a negative trim takes its samples up to this long after their time.
constexpr Duration kLongestTrim = 100ms;

// An input waits for its packet to be sent, and an output for the latency and the longest delay.
constexpr int kInputRingBits = 17;
constexpr int kOutputRingBits = 19;

std::uint32_t level_of(float sample) {
  if (std::isnan(sample)) return 0;
  return static_cast<std::int32_t>(std::rint(std::clamp(sample * kFullScale, -kFullScale, kFullScale - 1)));
}

}  // namespace

CardBridge::CardBridge(double card_rate, std::size_t period, std::size_t inputs, std::size_t outputs) {
  change_card(card_rate, period);
  for (std::size_t each = 0; each < inputs; ++each) add_input();
  for (std::size_t each = 0; each < outputs; ++each) add_output();
}

void CardBridge::add_input() {
  inputs_[input_count_] = std::make_unique<Channel>(kInputRingBits);
  inputs_[input_count_]->history = from_card_.new_history();
  ++input_count_;
}

void CardBridge::add_output() {
  outputs_[output_count_] = std::make_unique<Channel>(kOutputRingBits);
  outputs_[output_count_]->history = to_card_.new_history();
  ++output_count_;
}

void CardBridge::change_card(double card_rate, std::size_t period) {
  card_rate_ = card_rate;
  period_ = period;
  from_card_ = Resampler(card_rate, media::kSampleRate);
  to_card_ = Resampler(media::kSampleRate, card_rate);
  lookahead_ = from_seconds(std::max(static_cast<double>(from_card_.lookahead()) / card_rate,
                                     static_cast<double>(to_card_.lookahead()) / media::kSampleRate));
  for (std::size_t input = 0; input < inputs(); ++input) inputs_[input]->history = from_card_.new_history();
  for (std::size_t output = 0; output < outputs(); ++output) outputs_[output]->history = to_card_.new_history();
  must_restart_ = true;
}

Duration CardBridge::input_wait(std::size_t channel) const {
  return Duration{1s} * (inputs_[channel]->delay + 1) / media::kSampleRate + lookahead_.load();
}

Duration CardBridge::output_lead(std::size_t channel) const {
  return Duration{1s} * outputs_[channel]->delay.load() / media::kSampleRate + period_time() + lookahead_.load();
}

bool CardBridge::is_awaited(std::size_t channel, media::SampleTime end, TrueTime now) const {
  return end.n + inputs_[channel]->delay_in_use > delivered_until_ &&
         now < next_period_.load() + period_time() + kMostLag;
}

void CardBridge::exchange(TrueTime now, Duration ahead, std::size_t frames, std::span<const float* const> in,
                          std::span<float* const> out) {
  if (const std::optional<TrueTime> slipped_to = loop_.take_slip()) restart(*slipped_to, ahead, frames);
  const bool is_far_out =
      std::abs(loop_.lag(now)) > seconds(period_time() + kMostLag) || std::abs(offset_.lag(ahead)) > seconds(kMostLag);
  if (std::exchange(must_restart_, false) || frames != period_ || is_far_out) restart(now, ahead, frames);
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

  double samples = ratio * static_cast<double>(frames);
  if (word_clock_) {
    samples = word_clock_->advance(samples, static_cast<double>(frames), fraction_);
    is_bit_exact_ = word_clock_->is_exact();
  }
  const double whole = std::floor(fraction_ + samples);
  fraction_ += samples - whole;
  position_.n += static_cast<std::int64_t>(whole);
  record(in, frames);
  next_period_ = now + period_time();
  delivered_until_ = recorded_until_.n;
  play(out, frames);
  if (!expects_receipts_) note_receipt();
}

// Each direction aims at where the period ends, so neither gathers an error.
void CardBridge::record(std::span<const float* const> in, std::size_t frames) {
  for (std::size_t channel = 0; channel < in.size(); ++channel) join(*inputs_[channel]);
  const double step = (static_cast<double>(frames) - from_card_.position()) /
                      (static_cast<double>(position_ - recorded_until_) + fraction_);
  for (std::size_t done = 0; done < frames;) {
    const Resampler::Pass pass = from_card_.plan(step, frames - done, Resampler::kMostOut);
    for (std::size_t channel = 0; channel < in.size(); ++channel) {
      Channel& input = *inputs_[channel];
      std::array<float, Resampler::kMostOut> samples;
      from_card_.run(input.history, in[channel] + done, samples.data());
      std::int64_t next = recorded_until_.n - input.delay_in_use;
      if (std::abs(next - input.filled_until) > 1 << kInputRingBits) input.filled_from = next;
      for (const float sample : std::span(samples).first(pass.written)) input.ring.put({next++}, level_of(sample));
      input.filled_until.store(next, std::memory_order_release);
    }
    recorded_until_.n += static_cast<std::int64_t>(pass.written);
    done += pass.read;
  }
}

void CardBridge::play(std::span<float* const> out, std::size_t frames) {
  for (std::size_t channel = 0; channel < out.size(); ++channel) {
    if (join(*outputs_[channel])) levels_.jump(channel, outputs_[channel]->level);
  }
  const std::int64_t muted_until = muted_until_;  // before its start, which set_muted() writes first
  const std::int64_t muted_from = muted_from_;
  const double step =
      (static_cast<double>(position_.n - taken_until_) + fraction_ - to_card_.position()) / static_cast<double>(frames);
  for (std::size_t done = 0; done < frames;) {
    const Resampler::Pass pass = to_card_.plan(step, Resampler::kMostIn, frames - done);
    // The horizon moves before the rings are read: see publish_outputs().
    const std::int64_t first = taken_until_.fetch_add(static_cast<std::int64_t>(pass.read));
    for (std::size_t channel = 0; channel < out.size(); ++channel) {
      Channel& output = *outputs_[channel];
      std::array<float, Resampler::kMostIn> samples;
      const std::span taken = std::span(samples).first(pass.read);
      const std::int64_t from = first + output.delay_in_use;
      std::int64_t next = from;
      for (float& sample : taken) sample = static_cast<float>(output.ring.take({next++}).value_or(0)) / kFullScale;
      levels_.update(channel, output.level);
      output.level.stage.process(taken);
      // After the stage, which adds any tone.
      for (std::int64_t each = std::max(from, muted_from); each < std::min(next, muted_until); ++each)
        taken[each - from] = 0;
      to_card_.run(output.history, samples.data(), out[channel] + done);
    }
    done += pass.written;
  }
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
  const media::SampleTime due = now - media::samples_in(period_time() + 2 * kMostLag);
  const std::int64_t delay = outputs_[0]->delay_in_use;
  const media::SampleSpan overdue{horizon(0) < due ? media::SampleTime{given_until_ + delay} : due, due};
  for (bool more = true; more;) {
    media::SampleSpan span;
    more = skipped_.pop(span);
    span = more ? media::SampleSpan{span.from + delay, span.until + delay} : overdue;
    span.from = std::max(span.from, told);
    if (span.from >= span.until) continue;
    told = span.until;
    return span;
  }
  return std::nullopt;
}

void CardBridge::drop_missed(media::SampleTime now) {
  constexpr std::int64_t kRing = 1 << kOutputRingBits;
  const std::int64_t until = now.n - media::samples_in(kLongestTrim);
  const std::int64_t from = std::max(std::exchange(dropped_until_, until), until - kRing);
  for (std::size_t channel = 0; channel < outputs(); ++channel) {
    for (media::SampleTime sample{from}; sample.n < until; ++sample.n) {
      if (output(channel).peek(sample)) output(channel).take(sample);
    }
  }
}

bool CardBridge::join(Channel& channel) const {
  channel.delay_in_use.store(channel.delay, std::memory_order_relaxed);
  if (std::exchange(channel.begun_in, starts_) == starts_) return false;
  std::ranges::fill(channel.history, 0);
  return true;
}

void CardBridge::restart(TrueTime now, Duration ahead, std::size_t frames) {
  if (starts_++ > 0) ++jumps_;
  period_ = frames;
  // The channels begin on a whole sample, and the offset loop steers away the fraction that is left.
  const media::SampleTime nearest = media::sample_at(ShowTime{now.ns} + ahead + Duration{1s} / media::kSampleRate / 2);
  loop_.restart(now);
  offset_.restart(Duration{media::time_of(nearest).ns - now.ns});
  position_ = recorded_until_ = nearest;
  fraction_ = 0;
  taken_until_.exchange(nearest.n);  // see publish_outputs()
  const media::SampleTime stopped{given_until_.exchange(nearest.n)};
  if (starts_ > 1) skipped_.push({stopped, nearest});
  from_card_.restart();
  to_card_.restart();
  if (word_clock_) word_clock_.emplace();
}

}  // namespace corvane::native
