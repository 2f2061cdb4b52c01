#include "native/card_bridge.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <limits>
#include <utility>

#include "base/prefetch.hpp"

namespace corvane::native {
namespace {

constexpr Duration kMostLag = CardPace::kMostLag;

/// A jump within so many periods of the last belongs to the same break.
constexpr std::uint64_t kSameBreak = 8;

/// In samples, that a card's error of rate may add to its delay before it jumps to take that in.
constexpr double kMostDelayError = 0.75;

/// An input that goes back by more than this is on another count of samples.
constexpr std::int64_t kLongestOverlap = media::samples_in(1s);

/// An output with a negative trim takes its samples up to this long after their time.
constexpr Duration kLongestTrim = 100ms;

// An input waits for its packet to be sent, and an output for the latency and the longest delay.
constexpr int kInputRingBits = 17;
constexpr int kOutputRingBits = 19;

/// The card's thread fetches a ring's samples while it works on the channels before.
constexpr std::size_t kChannelsAhead = 4;

/// A lane sends the first stream of a larger card while the rest are recorded.
constexpr std::size_t kFirstInputs = 64;

constexpr std::size_t kTogether = media::Resampler::kMostTogether;
static_assert(kFirstInputs % kTogether == 0);
using Together = boost::container::static_vector<media::Resampler::Channel, kTogether>;

}  // namespace

CardBridge::CardBridge(double card_rate, std::size_t period, std::size_t inputs, std::size_t outputs) {
  change_card(card_rate, period);
  for (std::size_t each = 0; each < inputs; ++each) add_input();
  for (std::size_t each = 0; each < outputs; ++each) add_output();
}

void CardBridge::add_input() { inputs_.add(kInputRingBits, from_card_.new_history()); }

void CardBridge::add_output() { outputs_.add(kOutputRingBits, to_card_.new_history()); }

void CardBridge::change_card(double card_rate, std::size_t period) {
  card_rate_ = card_rate;
  period_ = period;
  from_card_ = media::Resampler(card_rate, media::kSampleRate);
  to_card_ = media::Resampler(media::kSampleRate, card_rate);
  for (std::size_t input = 0; input < inputs(); ++input) inputs_.own(input).history = from_card_.new_history();
  for (std::size_t output = 0; output < outputs(); ++output) outputs_.own(output).history = to_card_.new_history();
  const CardClock if_expected = card_rate == media::kSampleRate ? CardClock::trusted : CardClock::lost;
  pace_.reset(expects_word_clock_ ? if_expected : CardClock::none);
  wrong_rate_ = 0;
  choose_filters();
}

void CardBridge::expect_word_clock() {
  expects_word_clock_ = true;
  change_card(card_rate_, period_);
}

void CardBridge::choose_filters() {
  const bool is_short = pace_.is_locked();
  from_card_.set_short(is_short);
  to_card_.set_short(is_short);
  lookahead_ = from_seconds(std::max(static_cast<double>(from_card_.lookahead()) / card_rate_,
                                     static_cast<double>(to_card_.lookahead()) / media::kSampleRate));
  word_clock_ = pace_.word_clock();
}

Duration CardBridge::input_wait(std::size_t channel) const {
  return Duration{1s} * (inputs_.delay(channel) + 1) / media::kSampleRate + lookahead_.load();
}

Duration CardBridge::output_lead(std::size_t channel) const {
  return Duration{1s} * outputs_.delay(channel) / media::kSampleRate + period_time() + lookahead_.load();
}

std::optional<std::size_t> CardBridge::slowest_input(std::span<const std::size_t> channels) const {
  const std::size_t count = inputs();
  std::optional<std::size_t> slowest;
  std::int64_t longest = std::numeric_limits<std::int64_t>::min();
  for (const std::size_t channel : channels) {
    if (channel >= count || inputs_.delay(channel) <= longest) continue;
    slowest = channel;
    longest = inputs_.delay(channel);
  }
  return slowest;
}

bool CardBridge::is_undelivered(std::span<const std::size_t> channels, media::SampleTime end) const {
  const std::size_t count = inputs();
  const std::int64_t margin = delivered_until_ - end.n;
  return std::ranges::any_of(channels, [&](std::size_t it) {
    return it < count && inputs_.delay_in_use(it) > margin && is_short_of(it, end);
  });
}

bool CardBridge::is_overdue(TrueTime now) const { return now >= next_period_.load() + period_time() + kMostLag; }

bool CardBridge::capture_whole(std::span<const std::size_t> channels, media::SampleTime first, MutableBytes content) {
  using Six = SoundRing::Six;
  const std::size_t stride = channels.size() * media::kSampleBytes;
  const std::size_t frames = content.size() / stride;
  const media::SampleSpan span{first, first + static_cast<std::int64_t>(frames)};
  const auto has_all = [&](std::size_t channel) { return has_reached(channel, span); };
  if (frames < Six::kFrames || !std::ranges::all_of(channels, has_all)) return false;
  bool is_whole = true;
  for (std::size_t next = 0; next < frames; next += Six::kFrames) {
    const std::size_t done = std::min(next, frames - Six::kFrames);
    const Six six = inputs_.ring(channels.front()).six_from(first + static_cast<std::int64_t>(done));
    std::uint8_t* bytes = &content[done * stride];
    for (const std::size_t channel : channels.first(channels.size() - 1)) {
      is_whole &= inputs_.ring(channel).peek<true>(six, bytes, stride);
      bytes += media::kSampleBytes;
    }
    is_whole &= inputs_.ring(channels.back()).peek<false>(six, bytes, stride);
  }
  return is_whole;
}

bool CardBridge::has_splice(std::span<const std::size_t> channels, media::SampleSpan span) const {
  return last_splice_ > span.from.n && std::ranges::any_of(channels, [&](std::size_t it) {
           return filled_[it].broken_until > span.from.n && filled_[it].broken_from < span.until.n;
         });
}

void CardBridge::exchange(TrueTime now, Duration ahead, std::size_t frames, std::span<const float* const> in,
                          std::span<float* const> out, WakeEvent* for_inputs) {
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
  const bool is_followed = pace_.measure(period);
  wrong_rate_.store(pace_.wrong_rate().value_or(0), std::memory_order_relaxed);
  if (!is_followed) {
    in_doubt_ = true;
    for (float* output : out) std::fill_n(output, frames, 0.0F);
    return;
  }
  const std::int64_t delay = std::max(std::abs(inputs_.delay(0)), std::abs(outputs_.delay(0)));
  if (pace_.is_rate_known() &&
      std::abs(pace_.stretch() - pace_of_delays_) * static_cast<double>(delay) > kMostDelayError)
    pace_.demand_jump();
  if (pace_.place(period)) restart();
  ++periods_since_start_;
  // The period that ends a slide is not in step at its start.
  if (const bool in_doubt = !pace_.is_in_step(); in_doubt != in_doubt_) in_doubt_ = in_doubt;
  pace_.advance(period);
  if (pace_.word_clock() != word_clock_) choose_filters();
  drift_ppm_.store(pace_.drift_ppm(), std::memory_order_relaxed);
  record(in, frames, for_inputs);
  next_period_ = pace_.next_period();
  delivered_until_ = recorded_until_.n;
  if (for_inputs != nullptr) for_inputs->raise();
  play(out, frames);
  if (!expects_receipts_) note_receipt();
}

// Each direction aims at where the period ends, so neither gathers an error.
void CardBridge::record(std::span<const float* const> in, std::size_t frames, WakeEvent* for_inputs) {
  for (std::size_t channel = 0; channel < in.size(); ++channel) {
    const bool has_moved = inputs_.own(channel).begun_in != starts_ || inputs_.has_new_delay(channel);
    const auto is_sound = [](float sample) { return sample != 0; };
    if (has_moved && std::ranges::any_of(inputs_.own(channel).history, is_sound)) filled_[channel].is_dropping = true;
    inputs_.join(channel, starts_, pace_of_delays_);
  }
  const double step = (static_cast<double>(frames) - from_card_.position()) /
                      (static_cast<double>(pace_.position() - recorded_until_) + pace_.fraction());
  std::array<std::array<float, media::Resampler::kMostOut>, kTogether> samples{};
  std::array<std::uint32_t, media::Resampler::kMostOut> levels{};
  for (std::size_t done = 0; done < frames;) {
    const media::Resampler::Pass pass = from_card_.plan(step, frames - done, media::Resampler::kMostOut);
    for (std::size_t first = 0; first < in.size(); first += kTogether) {
      Together together;
      for (std::size_t channel = first; channel < std::min(first + kTogether, in.size()); ++channel) {
        if (const std::size_t later = channel + kChannelsAhead; later < in.size()) {
          inputs_.ring(later).prefetch_to_write(recorded_until_ - inputs_.delay_in_use(later), pass.written);
          prefetch(in[later] + done, pass.read * sizeof(float));
        }
        together.push_back({&inputs_.own(channel).history, in[channel] + done, samples[channel - first].data()});
      }
      from_card_.run({together.data(), together.size()});
      for (std::size_t channel = first; channel < first + together.size(); ++channel) {
        media::to_levels(samples[channel - first].data(), levels.data(), pass.written);
        deliver(channel, recorded_until_ - inputs_.delay_in_use(channel), std::span(levels).first(pass.written));
      }
      if (first == kFirstInputs && done + pass.read == frames && for_inputs != nullptr) for_inputs->raise();
    }
    recorded_until_.n += static_cast<std::int64_t>(pass.written);
    done += pass.read;
  }
}

// After a jump back, what has been delivered stays as it is, since one lane may have sent it already.
void CardBridge::deliver(std::size_t channel, media::SampleTime first, std::span<const std::uint32_t> levels) {
  Filled& filled = filled_[channel];
  const std::int64_t overlap = filled.until - first.n;
  const bool is_afresh = overlap > kLongestOverlap || overlap < -(1 << kInputRingBits);
  if (is_afresh) filled.from = first.n;
  const std::int64_t kept = is_afresh ? 0 : std::max<std::int64_t>(overlap, 0);
  if (kept >= std::ssize(levels)) return;
  if (std::exchange(filled.is_dropping, false) && (overlap >= 0 || !is_afresh)) {
    // Sound that is dropped leaves no hole to tell by, so the sample after it counts as broken.
    const std::int64_t until = overlap < 0 ? first.n : first.n + kept + 1;
    filled.broken_from = overlap < 0 ? first.n + overlap : until - 1;
    filled.broken_until = until;
    last_splice_ = std::max(last_splice_.load(), until);
  }
  inputs_.ring(channel).put(first + kept, levels.subspan(kept));
  filled.until.store(first.n + std::ssize(levels), std::memory_order_release);
}

// A longer delay skips samples. A shorter one comes to samples that have gone by the longer way, and plays silence.
void CardBridge::join_outputs(std::size_t count) {
  std::optional<media::Outage> moved;
  for (std::uint32_t channel = 0; channel < count; ++channel) {
    const bool has_played = outputs_.own(channel).begun_in != 0;
    const std::int64_t before = output_delay(channel);
    if (outputs_.join(channel, starts_, pace_of_delays_)) levels_.jump(channel, outputs_.own(channel).level);
    const std::int64_t after = output_delay(channel);
    if (!has_played || after == before) continue;
    const media::SampleSpan span{horizon() + std::min(before, after), horizon() + std::max(before, after)};
    if (moved && moved->end_output == channel && moved->from == span.from && moved->until == span.until) {
      ++moved->end_output;
      continue;
    }
    if (moved) moved_.push(*moved);
    moved = {span, channel, channel + 1};
  }
  if (moved) moved_.push(*moved);
}

void CardBridge::play(std::span<float* const> out, std::size_t frames) {
  join_outputs(out.size());
  const std::int64_t muted_until = muted_until_;  // before its start, which set_muted() writes first
  const std::int64_t muted_from = muted_from_;
  const double step =
      (static_cast<double>(pace_.position().n - taken_until_) + pace_.fraction() - to_card_.position()) /
      static_cast<double>(frames);
  std::array<std::int32_t, media::Resampler::kMostIn> levels{};
  std::array<std::array<float, media::Resampler::kMostIn>, kTogether> samples{};
  Together together;
  for (std::size_t done = 0; done < frames;) {
    const media::Resampler::Pass pass = to_card_.plan(step, media::Resampler::kMostIn, frames - done);
    // The horizon moves before the rings are read: see publish_outputs().
    const std::int64_t first = taken_until_.fetch_add(static_cast<std::int64_t>(pass.read));
    for (std::size_t channel = 0; channel < out.size(); ++channel) {
      if (const std::size_t later = channel + kChannelsAhead; later < out.size()) {
        outputs_.ring(later).prefetch_to_write({first + output_delay(later)}, pass.read);
        prefetch(out[later] + done, pass.written * sizeof(float));
      }
      CardChannels::Own& output = outputs_.own(channel);
      const std::span taken = std::span(samples[together.size()]).first(pass.read);
      const std::int64_t from = first + output_delay(channel);
      const std::int64_t next = from + std::ssize(taken);
      outputs_.ring(channel).take({from}, std::span(levels).first(pass.read));
      media::to_samples(levels.data(), taken.data(), pass.read);
      levels_.update(channel, output.level);
      output.level.stage.process(taken);
      // After the stage, which adds any tone.
      for (std::int64_t each = std::max(from, muted_from); each < std::min(next, muted_until); ++each)
        taken[each - from] = 0;
      together.push_back({&output.history, taken.data(), out[channel] + done});
      if (together.size() < kTogether && channel + 1 < out.size()) continue;
      to_card_.run({together.data(), together.size()});
      together.clear();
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

std::optional<media::Outage> CardBridge::take_outage(media::SampleTime now) {
  media::SampleTime& told = outages_told_until_ ? *outages_told_until_ : outages_told_until_.emplace(now);
  // A card that is later than this does not catch up, but jumps.
  const media::SampleTime due = now - media::samples_in(period_time() + 2 * kMostLag);
  const std::int64_t delay = output_delay(0);
  const media::SampleSpan overdue{horizon(0) < due ? media::SampleTime{given_until_ + delay} : due, due};
  for (bool more = true; more;) {
    media::SampleSpan span;
    more = skipped_.pop(span);
    span = more ? media::SampleSpan{span.from + delay, span.until + delay} : overdue;
    span.from = std::max(span.from, told);
    if (span.from >= span.until) continue;
    told = span.until;
    return media::Outage{span};
  }
  media::Outage moved;
  return moved_.pop(moved) ? std::optional(moved) : std::nullopt;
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

void CardBridge::restart() {
  if (starts_++ > 0 && std::exchange(periods_since_start_, 0) > kSameBreak) ++jumps_;
  pace_of_delays_ = pace_.stretch();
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
