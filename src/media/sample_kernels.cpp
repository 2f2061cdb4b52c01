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

// Where each output's taps begin one sample after the last one's, the samples that a vector needs for one row are those
// that the vector before it needs a vector's length of rows later. Such loads are not aligned, and bound the speed.
HWY_INLINE void filter_evenly(const float* window, const Filter& filter, std::size_t first, float* out) {
  const std::size_t lanes = hn::Lanes(kFloats);
  auto sum0 = hn::Zero(kFloats);
  auto sum1 = sum0;
  auto sum2 = sum0;
  auto sum3 = sum0;
  for (std::size_t shift = 0; shift < std::min(lanes, filter.rows); ++shift) {
    auto in0 = hn::LoadU(kFloats, window + shift);
    auto in1 = hn::LoadU(kFloats, window + shift + lanes);
    auto in2 = hn::LoadU(kFloats, window + shift + 2 * lanes);
    for (std::size_t row = shift; row < filter.rows; row += lanes) {
      const auto in3 = hn::LoadU(kFloats, window + row + 3 * lanes);
      const float* const by = &filter.coefficients[row].by_output[first];
      sum0 = hn::MulAdd(in0, hn::Load(kFloats, by), sum0);
      sum1 = hn::MulAdd(in1, hn::Load(kFloats, by + lanes), sum1);
      sum2 = hn::MulAdd(in2, hn::Load(kFloats, by + 2 * lanes), sum2);
      sum3 = hn::MulAdd(in3, hn::Load(kFloats, by + 3 * lanes), sum3);
      in0 = in1;
      in1 = in2;
      in2 = in3;
    }
  }
  hn::StoreU(sum0, kFloats, out + first);
  hn::StoreU(sum1, kFloats, out + first + lanes);
  hn::StoreU(sum2, kFloats, out + first + 2 * lanes);
  hn::StoreU(sum3, kFloats, out + first + 3 * lanes);
}

// Each lane is an output, so no sum runs across a vector. Four vectors at a time hide the latency of the additions.
void filter_vectors(const float* window, const Filter& filter, float* out) {
  const std::size_t lanes = hn::Lanes(kFloats);
  for (std::size_t first = 0; first < filter.outputs; first += 4 * lanes) {
    const auto start = [&](std::size_t output) {
      return window + filter.starts[output / kMostLanes] + output % kMostLanes;
    };
    const float* const in0 = start(first);
    const float* const in1 = start(first + lanes);
    const float* const in2 = start(first + 2 * lanes);
    const float* const in3 = start(first + 3 * lanes);
    if (in1 == in0 + lanes && in2 == in1 + lanes && in3 == in2 + lanes) {
      filter_evenly(in0, filter, first, out);
      continue;
    }
    auto sum0 = hn::Zero(kFloats);
    auto sum1 = sum0;
    auto sum2 = sum0;
    auto sum3 = sum0;
    for (std::size_t row = 0; row < filter.rows; ++row) {
      const float* const by = &filter.coefficients[row].by_output[first];
      sum0 = hn::MulAdd(hn::LoadU(kFloats, in0 + row), hn::Load(kFloats, by), sum0);
      sum1 = hn::MulAdd(hn::LoadU(kFloats, in1 + row), hn::Load(kFloats, by + lanes), sum1);
      sum2 = hn::MulAdd(hn::LoadU(kFloats, in2 + row), hn::Load(kFloats, by + 2 * lanes), sum2);
      sum3 = hn::MulAdd(hn::LoadU(kFloats, in3 + row), hn::Load(kFloats, by + 3 * lanes), sum3);
    }
    hn::StoreU(sum0, kFloats, out + first);
    hn::StoreU(sum1, kFloats, out + first + lanes);
    hn::StoreU(sum2, kFloats, out + first + 2 * lanes);
    hn::StoreU(sum3, kFloats, out + first + 3 * lanes);
  }
}

/// Lagrange's cubic through four points, at `x` after the second.
template <class Point>
HWY_INLINE auto cubic(hn::Vec<decltype(kFloats)> x, const Point& point) {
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

void Filter::run(const float* window, float* out) const { HWY_DYNAMIC_DISPATCH(filter_vectors)(window, *this, out); }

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
