// Highway compiles this file once for each kind of processor.
#include "media/sample_kernels.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "media/sample_kernels.cpp"
#include "base/vector_targets.hpp"
// Next, as it includes this file again.
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corvane::media::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kMostLanes> kFloats;
constexpr hn::CappedTag<std::uint32_t, kMostLanes> kWords;
constexpr hn::CappedTag<std::int32_t, kMostLanes> kIntegers;
constexpr float kFullScale = 1 << 23;

using Floats = hn::Vec<decltype(kFloats)>;

HWY_INLINE void store_four(Floats first, Floats second, Floats third, Floats fourth, float* out) {
  const std::size_t lanes = hn::Lanes(kFloats);
  hn::StoreU(first, kFloats, out);
  hn::StoreU(second, kFloats, out + lanes);
  hn::StoreU(third, kFloats, out + 2 * lanes);
  hn::StoreU(fourth, kFloats, out + 3 * lanes);
}

// Where each output's taps begin one sample after the last one's, the samples that a vector needs for one row are those
// that the vector before it needs a vector's length of rows later. Loads bound the speed, so two channels share those
// of the coefficients. Their eight sums also keep two multipliers busy.
HWY_INLINE void filter_evenly(Filter::Channel left, Filter::Channel right, const Filter& filter, std::size_t first) {
  const std::size_t lanes = hn::Lanes(kFloats);
  const Floats zero = hn::Zero(kFloats);
  Floats left_sum0 = zero, left_sum1 = zero, left_sum2 = zero, left_sum3 = zero;
  Floats right_sum0 = zero, right_sum1 = zero, right_sum2 = zero, right_sum3 = zero;
  const auto load = [lanes](Filter::Channel channel, std::size_t row, std::size_t vector)
                        HWY_ATTR { return hn::LoadU(kFloats, channel.window + row + vector * lanes); };
  for (std::size_t shift = 0; shift < std::min(lanes, filter.rows); ++shift) {
    Floats left0 = load(left, shift, 0), left1 = load(left, shift, 1), left2 = load(left, shift, 2);
    Floats right0 = load(right, shift, 0), right1 = load(right, shift, 1), right2 = load(right, shift, 2);
#pragma GCC unroll 3  // which spares the moves between registers
    for (std::size_t row = shift; row < filter.rows; row += lanes) {
      const auto add = [&](std::size_t vector, Floats of_left, Floats of_right, Floats& left_sum,
                           Floats& right_sum) HWY_ATTR {
        const Floats by = hn::Load(kFloats, &filter.coefficients[row].by_output[first + vector * lanes]);
        left_sum = hn::MulAdd(of_left, by, left_sum);
        right_sum = hn::MulAdd(of_right, by, right_sum);
      };
      add(0, left0, right0, left_sum0, right_sum0);
      add(1, left0 = left1, right0 = right1, left_sum1, right_sum1);
      add(2, left1 = left2, right1 = right2, left_sum2, right_sum2);
      add(3, left2 = load(left, row, 3), right2 = load(right, row, 3), left_sum3, right_sum3);
    }
  }
  store_four(left_sum0, left_sum1, left_sum2, left_sum3, left.out + first);
  store_four(right_sum0, right_sum1, right_sum2, right_sum3, right.out + first);
}

using Starts = std::array<std::size_t, 4>;

HWY_INLINE void filter_unevenly(Filter::Channel channel, const Starts& starts, const Filter& filter,
                                std::size_t first) {
  const std::size_t lanes = hn::Lanes(kFloats);
  const Floats zero = hn::Zero(kFloats);
  Floats sum0 = zero, sum1 = zero, sum2 = zero, sum3 = zero;
  for (std::size_t row = 0; row < filter.rows; ++row) {
    const float* const by = &filter.coefficients[row].by_output[first];
    const float* const in = channel.window + row;
    sum0 = hn::MulAdd(hn::LoadU(kFloats, in + starts[0]), hn::Load(kFloats, by), sum0);
    sum1 = hn::MulAdd(hn::LoadU(kFloats, in + starts[1]), hn::Load(kFloats, by + lanes), sum1);
    sum2 = hn::MulAdd(hn::LoadU(kFloats, in + starts[2]), hn::Load(kFloats, by + 2 * lanes), sum2);
    sum3 = hn::MulAdd(hn::LoadU(kFloats, in + starts[3]), hn::Load(kFloats, by + 3 * lanes), sum3);
  }
  store_four(sum0, sum1, sum2, sum3, channel.out + first);
}

// Each lane is an output, so no sum runs across a vector. Four vectors at a time hide the latency of the additions.
void filter_vectors(Filter::Channel left, Filter::Channel right, const Filter& filter) {
  const std::size_t lanes = hn::Lanes(kFloats);
  for (std::size_t first = 0; first < filter.outputs; first += 4 * lanes) {
    const auto start = [&](std::size_t vector) {
      const std::size_t output = first + vector * lanes;
      return filter.starts[output / kMostLanes] + output % kMostLanes;
    };
    const Starts starts{start(0), start(1), start(2), start(3)};
    if (starts[1] == starts[0] + lanes && starts[2] == starts[1] + lanes && starts[3] == starts[2] + lanes) {
      filter_evenly({left.window + starts[0], left.out}, {right.window + starts[0], right.out}, filter, first);
      continue;
    }
    filter_unevenly(left, starts, filter, first);
    if (right.out != left.out) filter_unevenly(right, starts, filter, first);
  }
}

/// Lagrange's cubic through four points, at `x` after the second.
template <class Point>
HWY_INLINE auto cubic(Floats x, const Point& point) {
  const auto one = hn::Set(kFloats, 1);
  const auto inner = hn::Mul(hn::Mul(x, hn::Sub(x, one)), hn::Set(kFloats, 1.0F / 6));
  const auto outer = hn::Mul(hn::Mul(hn::Add(x, one), hn::Sub(x, hn::Add(one, one))), hn::Set(kFloats, 0.5F));
  const auto ends = hn::MulAdd(hn::Mul(inner, hn::Sub(hn::Add(one, one), x)), point(0),
                               hn::Mul(hn::Mul(inner, hn::Add(x, one)), point(3)));
  return hn::MulAdd(hn::Mul(outer, hn::Sub(x, one)), point(1), hn::NegMulAdd(hn::Mul(outer, x), point(2), ends));
}

void interpolate_outputs(const float* table, const Filter::Row& places, Filter& filter) {
  const std::size_t rows = filter.rows;
  Filter::Row* const coefficients = filter.coefficients.data();
  for (std::size_t first = 0; first < filter.outputs; first += hn::Lanes(kFloats)) {
    const auto x = hn::Load(kFloats, &places.by_output[first]);
    for (std::size_t row = 0; row < rows; ++row) {
      const auto point = [&](std::size_t each) HWY_ATTR { return hn::Set(kFloats, table[each * rows + row]); };
      hn::Store(cubic(x, point), kFloats, &coefficients[row].by_output[first]);
    }
  }
}

void interpolate_taps(const float* table, std::size_t width, float place, float* row) {
  for (std::size_t at = 0; at < width; at += hn::Lanes(kFloats)) {
    const auto point = [&](std::size_t each) HWY_ATTR { return hn::LoadU(kFloats, table + each * width + at); };
    hn::StoreU(cubic(hn::Set(kFloats, place), point), kFloats, row + at);
  }
}

void vectors_to_levels(const float* samples, std::uint32_t* levels, std::size_t count) {
  for (std::size_t at = 0; at < count; at += hn::Lanes(kFloats)) {
    const auto scaled = hn::Mul(hn::LoadU(kFloats, samples + at), hn::Set(kFloats, kFullScale));
    const auto clipped = hn::Clamp(hn::IfThenZeroElse(hn::IsNaN(scaled), scaled), hn::Set(kFloats, -kFullScale),
                                   hn::Set(kFloats, kFullScale - 1));
    hn::StoreU(hn::BitCast(kWords, hn::NearestInt(clipped)), kWords, levels + at);
  }
}

void vectors_to_samples(const std::int32_t* levels, float* samples, std::size_t count) {
  for (std::size_t at = 0; at < count; at += hn::Lanes(kFloats)) {
    const auto whole = hn::ConvertTo(kFloats, hn::LoadU(kIntegers, levels + at));
    hn::StoreU(hn::Mul(whole, hn::Set(kFloats, 1 / kFullScale)), kFloats, samples + at);
  }
}

}  // namespace corvane::media::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corvane::media {

HWY_EXPORT(filter_vectors);
HWY_EXPORT(interpolate_outputs);
HWY_EXPORT(interpolate_taps);
HWY_EXPORT(vectors_to_levels);
HWY_EXPORT(vectors_to_samples);

void Filter::run(Channel left, Channel right) const { HWY_DYNAMIC_DISPATCH(filter_vectors)(left, right, *this); }

void Filter::interpolate(const float* table, const Row& places) {
  HWY_DYNAMIC_DISPATCH(interpolate_outputs)(table, places, *this);
}

void interpolate_row(const float* table, std::size_t width, float place, float* row) {
  HWY_DYNAMIC_DISPATCH(interpolate_taps)(table, width, place, row);
}

void to_levels(const float* samples, std::uint32_t* levels, std::size_t count) {
  HWY_DYNAMIC_DISPATCH(vectors_to_levels)(samples, levels, count);
}

void to_samples(const std::int32_t* levels, float* samples, std::size_t count) {
  HWY_DYNAMIC_DISPATCH(vectors_to_samples)(levels, samples, count);
}

}  // namespace corvane::media
#endif
