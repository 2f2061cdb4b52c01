#include "media/resampler.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/assert.hpp"

namespace corvane::media {
namespace {

/// Rows of the table for one input sample. Cubic interpolation between the rows errs by -140 dB.
constexpr std::size_t kPhases = 64;

constexpr double kKaiserBeta = 12.4;

/// Places are rounded to this part of a sample, so that a rounding error cannot hide a whole number.
constexpr double kGrain = 1.0 / (1 << 24);

/// Before the history in the window. An output's lane of a vector may begin so much before its first tap.
constexpr std::size_t kLeadingZeros = kMostLanes;

/// The filter falls between the top of the audible band and its mirror image, so that no alias is audible. With this
/// window that takes eight cycles of the difference.
std::size_t taps_for(double from_rate, double lower_rate) {
  const double audible = 20'000 * std::min(1.0, lower_rate / 44'100);
  return 8 * static_cast<std::size_t>(std::ceil(from_rate / (lower_rate - 2 * audible)));
}

/// The table of the short filter, whose cubic runs through the samples themselves.
constexpr std::array<float, 16 + kMostLanes> kShortTable{1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1};

}  // namespace

Resampler::Resampler(double from_rate, double to_rate)
    : has_equal_rates_(from_rate == to_rate),
      taps_(taps_for(from_rate, std::min(from_rate, to_rate))),
      row_(taps_ + kMostLanes) {
  // Neighbouring outputs share the rows of a vector, though their taps are up to this much more than one sample apart.
  const auto most_spread = kMostLanes * static_cast<std::size_t>(std::ceil(from_rate / to_rate) + 1);
  filter_.coefficients.resize(taps_ + most_spread);
  windows_.fill(std::vector<float>(kLeadingZeros + taps_ + kMostIn + kMostLanes + filter_.coefficients.size()));
  const double cutoff = std::min(1.0, to_rate / from_rate);
  const auto half = static_cast<double>(lookahead());
  const double peak = std::cyl_bessel_i(0, kKaiserBeta);
  // A cubic needs one row before the first phase, and two after the last.
  for (std::size_t row = 0; row < kPhases + 3; ++row) {
    for (std::size_t tap = 0; tap < taps_; ++tap) {
      const double distance = static_cast<double>(tap) + 1 - half - (static_cast<double>(row) - 1) / kPhases;
      const double angle = std::numbers::pi * cutoff * distance;
      const double height = std::sqrt(std::max(0.0, 1 - distance * distance / (half * half)));
      const double sinc = angle == 0 ? 1 : std::sin(angle) / angle;
      table_.push_back(static_cast<float>(cutoff * sinc * std::cyl_bessel_i(0, kKaiserBeta * height) / peak));
    }
  }
  table_.resize(table_.size() + kMostLanes);
}

Resampler::Pass Resampler::plan(double step, std::size_t available, std::size_t wanted) {
  available = std::min(available, kMostIn);
  const auto rounded = [](double place) { return std::rint(place / kGrain) * kGrain; };
  const double first = std::rint(position_);
  is_copy_ =
      has_equal_rates_ && rounded(position_) == first && rounded(position_ + kMostOut * step) == first + kMostOut;
  const auto ahead = static_cast<std::ptrdiff_t>(is_copy_ && is_short_ ? 0 : lookahead());
  for (pass_ = {}; pass_.written < std::min(wanted, kMostOut); ++pass_.written, position_ += step) {
    const double place = rounded(position_);
    const auto before = static_cast<std::ptrdiff_t>(std::floor(place));
    // After a change to the short filter, the first outputs need nothing but the history.
    const auto needed = static_cast<std::size_t>(std::max<std::ptrdiff_t>(before + 1 + ahead, 0));
    pass_.read = std::min(needed, available);
    if (needed > available) break;
    places_[pass_.written] = {kLeadingZeros + taps_ + before, place - static_cast<double>(before)};
  }
  position_ -= static_cast<double>(pass_.read);
  if (!is_copy_) prepare_filter();
  return pass_;
}

void Resampler::prepare_filter() {
  const std::size_t taps = 2 * lookahead();
  // Of the lane that an output is in, if that output's taps began with the first row.
  const auto start_for = [&](std::size_t output) {
    return places_[output].before + 1 - lookahead() - output % kMostLanes;
  };
  filter_.outputs = pass_.written;
  filter_.rows = taps;
  filter_.starts = {};
  for (std::size_t output = 0; output < pass_.written; ++output) {
    std::size_t& start = filter_.starts[output / kMostLanes];
    start = output % kMostLanes == 0 ? start_for(output) : std::min(start, start_for(output));
  }
  const auto first_row = [&](std::size_t output) { return start_for(output) - filter_.starts[output / kMostLanes]; };
  for (std::size_t output = 0; output < pass_.written; ++output)
    filter_.rows = std::max(filter_.rows, first_row(output) + taps);
  CORVANE_ASSERT(filter_.rows <= filter_.coefficients.size());
  if (filter_.rows == taps && pass_.written > 0 && interpolate_together()) return;
  if (filter_.rows > taps) std::fill_n(filter_.coefficients.begin(), filter_.rows, Filter::Row{});
  for (std::size_t output = 0; output < pass_.written; ++output) {
    const double phase = phase_of(output);
    interpolate_row(rows_from(std::floor(phase)), taps, static_cast<float>(phase - std::floor(phase)), row_.data());
    Filter::Row* const rows = &filter_.coefficients[first_row(output)];
    for (std::size_t tap = 0; tap < taps; ++tap) rows[tap].by_output[output] = row_[tap];
  }
}

/// In rows of the table.
double Resampler::phase_of(std::size_t output) const { return places_[output].fraction * (is_short_ ? 1 : kPhases); }

const float* Resampler::rows_from(double phase) const {
  return is_short_ ? kShortTable.data() : &table_[static_cast<std::size_t>(phase) * taps_];
}

/// At nearly equal rates, all of a pass's outputs lie among the same four rows. False if they do not.
bool Resampler::interpolate_together() {
  const double middle = std::floor(phase_of(pass_.written / 2));
  Filter::Row places;
  for (std::size_t output = 0; output < pass_.written; ++output) {
    const double place = phase_of(output) - middle;
    if (place < -0.5 || place > 1.5) return false;
    places.by_output[output] = static_cast<float>(place);
  }
  filter_.interpolate(rows_from(middle), places);
  return true;
}

/// False if the channel needs no filter, and has been given its outputs.
bool Resampler::load(const Channel& channel, std::vector<float>& window) const {
  History& history = *channel.history;
  const auto begin = window.begin() + kLeadingZeros;
  const auto end = std::copy_n(channel.in, pass_.read, std::ranges::copy(history, begin).out);
  std::copy(end - std::ssize(history), end, history.begin());
  if (is_copy_) {
    std::copy_n(&window[places_[0].before], pass_.written, channel.out);
    return false;
  }
  if (std::all_of(begin, end, [](float sample) { return sample == 0; })) {
    std::fill_n(channel.out, pass_.written, 0.0F);
    return false;
  }
  // Another channel may have left a NaN here, which a coefficient of zero would not remove.
  std::fill_n(end, filter_.rows - 2 * lookahead(), 0.0F);
  return true;
}

void Resampler::run(std::span<const Channel> channels) {
  CORVANE_ASSERT(channels.size() <= kMostTogether);
  std::array<float*, kMostTogether> outs{};
  std::size_t loaded = 0;
  for (const Channel& channel : channels) {
    if (load(channel, windows_[loaded])) outs[loaded++] = channel.out;
  }
  if (loaded == 0) return;
  // The filter writes whole vectors, for which only the longest pass has room.
  const bool has_room = pass_.written == kMostOut;
  std::array<std::array<float, kMostOut>, kMostTogether> spare;
  const auto to_filter = [&](std::size_t each) {
    return Filter::Channel{windows_[each].data(), has_room ? outs[each] : spare[each].data()};
  };
  filter_.run(to_filter(0), to_filter(loaded - 1));
  for (std::size_t each = 0; each < loaded && !has_room; ++each)
    std::copy_n(spare[each].begin(), pass_.written, outs[each]);
}

}  // namespace corvane::media
