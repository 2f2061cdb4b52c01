#include "native/card_bridge.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace corvane::native {
namespace {

constexpr float kFullScale = 1 << 23;

constexpr Duration kMostLag = CardPace::kMostLag;

/// A jump within so many periods of the last belongs to the same break.
constexpr std::uint64_t kSameBreak = 8;

/// An input that goes back by more than this is on another count of samples.
constexpr std::int64_t kLongestOverlap = media::samples_in(1s);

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
  for (std::size_t input = 0; input < inputs(); ++input) inputs_[input]->history = from_card_.new_history();
  for (std::size_t output = 0; output < outputs(); ++output) outputs_[output]->history = to_card_.new_history();
  pace_.reset(expects_word_clock_);
  choose_filters();
}

void CardBridge::expect_word_clock() {
  expects_word_clock_ = true;
  change_card(card_rate_, period_);
}

void CardBridge::choose_filters() {
  const bool is_short = pace_.is_locked() && card_rate_ == media::kSampleRate;
  from_card_.set_short(is_short);
  to_card_.set_short(is_short);
  lookahead_ = from_seconds(std::max(static_cast<double>(from_card_.lookahead()) / card_rate_,
                                     static_cast<double>(to_card_.lookahead()) / media::kSampleRate));
  word_clock_ = pace_.word_clock();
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
  if (frames != period_) {
    period_ = frames;
    pace_.demand_jump();
  }
  if (xrun_) {
    in_doubt_ = true;
    xrun_ = false;
    pace_.note_xrun();
  }
  const CardPace::Period period{now, ahead, frames, card_rate_};
  if (pace_.place(period)) restart();
  ++periods_since_start_;
  // The period that ends a slide is not in step at its start.
  if (in_doubt_ && pace_.is_in_step()) in_doubt_ = false;
  pace_.advance(period);
  if (pace_.word_clock() != word_clock_) choose_filters();
  drift_ppm_.store(pace_.drift_ppm(), std::memory_order_relaxed);
  record(in, frames);
  next_period_ = pace_.next_period();
  delivered_until_ = recorded_until_.n;
  play(out, frames);
  if (!expects_receipts_) note_receipt();
}

// Each direction aims at where the period ends, so neither gathers an error.
void CardBridge::record(std::span<const float* const> in, std::size_t frames) {
  for (std::size_t channel = 0; channel < in.size(); ++channel) join(*inputs_[channel]);
  const double step = (static_cast<double>(frames) - from_card_.position()) /
                      (static_cast<double>(pace_.position() - recorded_until_) + pace_.fraction());
  for (std::size_t done = 0; done < frames;) {
    const Resampler::Pass pass = from_card_.plan(step, frames - done, Resampler::kMostOut);
    for (std::size_t channel = 0; channel < in.size(); ++channel) {
      Channel& input = *inputs_[channel];
      std::array<float, Resampler::kMostOut> samples;
      from_card_.run(input.history, in[channel] + done, samples.data());
      std::int64_t next = recorded_until_.n - input.delay_in_use;
      // After a jump back, what has been delivered stays as it is, since one lane may have sent it already.
      const std::int64_t overlap = input.filled_until - next;
      if (overlap > kLongestOverlap || overlap < -(1 << kInputRingBits)) {
        input.filled_from = next;
      } else if (overlap >= std::int64_t(pass.written)) {
        continue;
      }
      const std::size_t kept = overlap > 0 && overlap <= kLongestOverlap ? overlap : 0;
      next += std::int64_t(kept);
      for (const float sample : std::span(samples).first(pass.written).subspan(kept))
        input.ring.put({next++}, level_of(sample));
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
      (static_cast<double>(pace_.position().n - taken_until_) + pace_.fraction() - to_card_.position()) /
      static_cast<double>(frames);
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

void CardBridge::restart() {
  if (starts_++ > 0 && std::exchange(periods_since_start_, 0) > kSameBreak) ++jumps_;
  const media::SampleTime position = pace_.position();
  recorded_until_ = position;
  const media::SampleTime taken{taken_until_.exchange(position.n)};  // see publish_outputs()
  const media::SampleTime stopped{given_until_.exchange(position.n)};
  // What the resampler had taken ahead is lost too, even in a jump back.
  if (starts_ > 1) skipped_.push({stopped, std::max(position, taken)});
  from_card_.restart();
  to_card_.restart();
}

}  // namespace corvane::native
